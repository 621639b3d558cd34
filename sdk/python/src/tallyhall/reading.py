"""Reads one question. A result takes witnesses. One node proves an open question, unless seals have stopped."""

import json
import secrets
import threading
from collections.abc import Callable
from datetime import datetime
from functools import partial
from typing import Any, NamedTuple

from . import openapi as api
from .entry import DEADLINE, PROGRESS, as_reported
from .errors import BadProofError, GaveUpError
from .models import Ended, Open, Question
from .nodes import Call, in_full
from .session import Session, part

HOLD_FACTOR, LONGEST_HOLD = 10, 120  # A node is asked to hold a wait for so many times the patience, and holds none for longer.


class Read(NamedTuple):
    question: Question
    reported: api.Question


def believed(session: Session, reported: api.Question, id: str) -> Question:
    """Checks that reported is the question that was meant, and is proved if it claims to have ended."""
    question = session.verifier.question(reported)
    if question.id != id:
        raise BadProofError(f"the reply is about question {question.id}")
    return question


def read(session: Session, id: str, until: str = "", timeout: float | None = None, *, only_status: bool = False) -> Read:
    """Returns a question once it has got so far. Any witnesses agree on all of it, or only on its status."""
    path, hold, challenge = f"/v1/questions/{part(id)}", 0.0, secrets.token_bytes(16)
    if until:
        hold = min(HOLD_FACTOR * session.nodes.patience, LONGEST_HOLD)
        path += f"?wait={until}&timeout={round(1000 * hold)}ms"
    unproved, replied = _unproved(), threading.Event()

    def headers() -> dict[str, str]:
        return session.credentials(path) | {"Tallyhall-Challenge": challenge.hex()}

    def believe(reported: api.Question, node: str) -> Read | None:
        if "open_proof" in reported:
            reported = session.verifier.open(reported, challenge)
        q = believed(session, reported, id)
        if _reached(q, until):
            return Read(q, reported if isinstance(q, Open) else as_reported(q))
        replied.set()
        return None

    def word(seen: Read) -> str | None:
        if not isinstance(seen.question, Open):
            return stands(seen.question)
        if "open_proof" in seen.reported:
            return None
        return seen.question.status if only_status else unproved(seen.question)

    proves = partial(session.verifier.unknown, id, challenge)
    call = Call("GET", path, believe, headers, hold=hold, patient=bool(until), word=word, proves=proves)
    while True:
        try:
            return session.nodes.anywhere(call, session.deadline(timeout))
        except GaveUpError:  # A window for appeals may last for days.
            if timeout is not None or session.limits_waits or not replied.is_set():
                raise
        replied.clear()


def stands(result: Ended) -> str:
    """The word of a node that shows a result. Its proof does not say that no recovery has since given it up."""
    return f"result {result.seq}"


def _reached(q: Question, until: str) -> bool:
    if not until or not isinstance(q, Open):
        return True
    if q.status == "pending" or until == "final":
        return False
    return until != "heard" or not q.disputed


def _unproved() -> Callable[[Open], str]:
    """Returns the word for one read: all of an open question but how its hearing is getting on.

    Its deadlines drift from block to block, so they need agree only to the minute. Each reply
    is given the earliest so far, which is safe to appeal by.
    """
    earliest: dict[str, api.Question] = {}

    def word(q: Open) -> str:
        said = _steady(q.reported)
        for window, other in zip(_windows(q.reported), _windows(earliest.get(said, q.reported)), strict=True):
            window[DEADLINE] = min(window[DEADLINE], other[DEADLINE], key=_seconds)
        earliest[said] = q.reported
        return said

    return word


def _steady(reported: api.Question) -> str:
    steady = json.loads(in_full({name: value for name, value in reported.items() if name not in PROGRESS}))  # a deep copy
    for window in _windows(steady):
        window[DEADLINE] = _seconds(window[DEADLINE]) // 60
    return in_full(steady)


def _windows(reported: Any) -> list[Any]:
    """Whatever in an open question has a deadline for appeals."""
    sides = reported.get("windows", {})
    return [window for window in (reported, sides.get("payer", {}), sides.get("claimant", {})) if DEADLINE in window]


def _seconds(time: str) -> float:
    return datetime.fromisoformat(time).timestamp()
