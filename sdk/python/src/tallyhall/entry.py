"""Writes what was sealed of a question as a node would report it."""

import json
from datetime import UTC, datetime
from typing import Any, cast

from . import openapi as api
from .models import Ended
from .parsing import sealed_args

PROGRESS = ("rounds", "tokens", "parked", "waits_behind")  # These change too fast to be sealed, or for nodes to agree on them.
DEADLINE = "appealable_until"


def entered(entry: list[Any], reading: list[int], reported: api.Question) -> api.Question:
    """Writes an entry as a node would. Only how its hearing is getting on is taken from the node's report."""
    state, disputed, heard, overturns, openings = entry
    id, request, contract, _, _, position, answer, award, _, _, _, asked, bound, owner, asked_at, _, ranges, note, _, _ = state
    app, key, args, metadata, links, text = asked
    question: dict[str, Any] = {name: value for name, value in reported.items() if name in (*PROGRESS, "open_proof")}
    question |= {"id": id.hex(), "contract": contract, "owner": owner, "template": bound[0], "status": "pending"}
    question |= {"app": app, "key": key, "args": sealed_args(contract, args), "request": request.hex()}
    question |= {"asked_at": _written(asked_at), "award": award, "paid": 0, "disputed": disputed}
    optional = {"links": links, "statement_hash": (text or b"").hex(), "position": position, "note": note}
    optional |= {"appeals_heard": heard, "overturns": overturns}
    if metadata:
        question["metadata"] = json.loads(metadata)
    question |= label_of(bound)
    if answer:
        deadlines = [_deadline(opening, reading) for opening in openings]
        payer, claimant = (
            _dated(until) | {"appeals_left": left} for until, (_, _, left) in zip(deadlines, openings, strict=True)
        )
        question |= {"status": "accepted", "answer": json.loads(answer), "ranges": json.loads(ranges or "{}")}
        question |= {"windows": {"payer": payer, "claimant": claimant}} | _dated(max(deadlines))
        optional["appealable"] = max(deadlines) > 0
    return cast(api.Question, question | {name: value for name, value in optional.items() if value})


def as_reported(result: Ended) -> api.Question:
    """Nothing in it is taken from what a node wrote beside the proof."""
    question: dict[str, Any] = {"award": 0, "paid": 0, "disputed": False, "rounds": 0}
    left_out = {"seq", "previous"} | (set() if result.policy_version else {"policy_made_at", "cover_from"})
    for name, value in vars(result).items():
        if name not in left_out and value not in (None, "", 0, []):
            question[name] = _written(round(1000 * value.timestamp())) if isinstance(value, datetime) else value
    return cast(api.Question, question)


def label_of(bound: list[Any]) -> dict[str, Any]:
    """A binding may end with its policy's label: the currency, and then the metadata. Either may be absent."""
    currency, brace, rest = "".join(bound[5:]).partition("{")
    return ({"currency": currency} if currency else {}) | ({"policy_metadata": json.loads(brace + rest)} if brace else {})


def _deadline(opening: list[int], reading: list[int]) -> int:
    """Returns when a window is expected to close, in Unix milliseconds, or 0 if it is not open."""
    (height, ends, _), (unix, clock, passed_height, passed_clock) = opening, reading
    passed = height <= passed_height and ends <= passed_clock
    return 0 if passed or not height else unix + max(ends - clock, 0)


def _dated(deadline: int) -> dict[str, Any]:
    return {DEADLINE: _written(deadline)} if deadline else {}


def _written(milliseconds: int) -> str:
    seconds, rest = divmod(milliseconds, 1000)
    return datetime.fromtimestamp(seconds, UTC).isoformat().replace("+00:00", f".{rest:03}".rstrip("0").rstrip(".") + "Z")
