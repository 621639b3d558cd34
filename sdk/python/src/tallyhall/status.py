"""A status must not go backward beside a receipt or in a list either.

Witnesses for each would cost too much, so these are the ways in which most can do without.
"""

import re
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple, cast

from . import openapi as api
from .errors import BadProofError, RefusedError
from .models import Acknowledged, Open
from .nodes import KEPT, Call, Witnesses, in_full
from .reading import read, stands
from .scope import in_scope
from .session import Session
from .signing import Request

REREADS = 128  # of a page's questions, at once
MAX_PAGE = 1000  # questions; no honest node lists more
WITNESSED = ("id", "contract", "owner", "app", "key", "status", "record_digest", "outcome", "paid")
ONLY_IF_ACCEPTED = {"position", "answer", "ranges", "note", "waits_behind"}
ONLY_IF_ACCEPTED |= {"appealable", "appealable_until", "windows", "appeals_heard", "overturns"}


class Beside(NamedTuple):
    """A question that came beside a receipt, as it may be shown, and what witnesses must agree on."""

    taken: Acknowledged
    word: str | None


def beside(session: Session, taken: Acknowledged, request: Request, until: int) -> Beside:
    """A receipt for the signature that expires at until shows how its question stood during this very call.

    None proves that a text is kept. But among enough nodes one is honest, and has been to the keepers.
    """
    q, sealed = taken.question, session.verifier.status_in(taken.receipt, until)
    if isinstance(q, Open) and q.status == "accepted" and sealed == "pending":
        rest = {name: value for name, value in q.reported.items() if name not in ONLY_IF_ACCEPTED}
        q = session.verifier.question(cast(api.Question, rest | {"status": "pending", "award": 0, "disputed": False}))
    if not isinstance(q, Open):
        return Beside(taken, stands(q))
    kept = KEPT if request.text_hash else None
    return Beside(Acknowledged(q, taken.receipt), kept if q.status == sealed else q.status)


def submit(session: Session, request: Request, path: str, body: str, check: Callable[[Any], Acknowledged]) -> Acknowledged:
    """Makes a write whose reply is a question."""

    def believe(reply: Any, until: int) -> Beside:
        return beside(session, check(reply), request, until)

    return session.write(request, path, body, believe, word=lambda result: result.word).taken


def witnessed_page(session: Session, filters: Mapping[str, object], path: str) -> dict[str, Any]:
    """Reads a page of questions. Honest nodes list them at different heights, so no two pages need be alike.

    Each status that over a third of them do not bear out is read by itself.
    The first page is the one that is shown, since liars could always arrange to be last.
    """
    listed, borne_out, pages = Witnesses(len(session.nodes.urls)), set[str](), list[dict[str, Any]]()

    def word(q: api.Question) -> str:
        return in_full([q.get(name) for name in WITNESSED])

    def believe(page: Any, node: str) -> dict[str, Any]:
        questions = list(page.get("questions") or ())
        # Honest nodes could never bear out an id that is misspelt.
        if len(questions) > MAX_PAGE or not all(re.fullmatch("[0-9a-f]{32}", q["id"]) for q in questions):
            raise BadProofError("it is no page of questions")
        borne_out.update(word(q) for q in questions if listed.report(word(q), node).enough)
        pages.append({**page, "questions": questions})
        return pages[0]

    call = Call("GET", path, believe, lambda: session.credentials(path), word=lambda _: "answered")
    page = session.nodes.anywhere(call, session.deadline())
    with ThreadPoolExecutor(REREADS) as pool:
        confirmed = pool.map(lambda q: q if word(q) in borne_out else _reread(session, filters, q["id"]), page["questions"])
        return page | {"questions": [q for q in confirmed if q]}


def _reread(session: Session, filters: Mapping[str, object], id: str) -> api.Question | None:
    try:
        question = read(session, id, only_status=True).reported
        return question if in_scope(session, filters, question) else None
    except RefusedError as refusal:
        if refusal.code not in ("not_found", "forbidden", "unauthenticated"):
            raise
        return None  # A liar listed it.
