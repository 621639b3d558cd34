"""A period's results as one bundle, in the lines that `tallyhall audit` writes.

Results end in order of time, and each names its owner's one before. So an unbroken chain has all of a period's, if it
starts before the period or with the owner's first, and ends after it or with the one that the period names as last.
"""

import json
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta
from typing import cast
from uuid import uuid4

from . import openapi as api
from .entry import written
from .errors import BadProofError
from .models import Ended, Final, Period
from .session import Session, query
from .signing import compact
from .verifier import Verifier

EPOCH = datetime(1970, 1, 1, tzinfo=UTC)


@dataclass
class Audited:
    """What a bundle proves. `paid` and `payments` are by currency, which is "" for policies that name none."""

    period: Period
    final: int = 0
    undetermined: int = 0
    paid: Counter[str] = field(default_factory=Counter)
    payments: Counter[str] = field(default_factory=Counter)


class _Ledger:
    """Takes an owner's results in order, and gives the line that belongs to each."""

    def __init__(self, period: Period) -> None:
        self.period, self.found, self.seq, self._beyond = period, Audited(period), 0, False

    def complete(self) -> bool:
        return self._beyond or self.seq >= self.period.last

    def head(self) -> str:
        p = self.period
        span = {"owner": p.owner, "from": written(_unix(p.start)), "until": written(_unix(p.until))}
        return _line("period", {**span, "nonce": p.nonce, "last": p.last, "proof": _bare(p.proof)})

    def note(self, q: Ended) -> str:
        paid, currency = q.paid if isinstance(q, Final) else 0, q.currency or ""
        self.seq, self._beyond = q.seq, q.ended_at >= self.period.until
        place = "after" if self._beyond else "before" if q.ended_at < self.period.start else "result"
        if place == "result":
            self.found.final += q.status == "final"
            self.found.undetermined += q.status == "undetermined"
        if place == "result" and paid:
            self.found.paid[currency] += paid
            self.found.payments[currency] += 1
        names = {name: getattr(q, name) for name in ("seq", "id", "contract", "template", "key", "status")}
        outcome = {"ended_at": written(_unix(q.ended_at)), "paid": paid, "currency": currency}
        return _line(place, {**names, **outcome, "proof": _bare(q.proof)})

    def total(self) -> str:
        found = self.found
        paid = [{"currency": name, "payments": found.payments[name], "amount": found.paid[name]} for name in sorted(found.paid)]
        return _line("total", {"final": found.final, "undetermined": found.undetermined, "paid": paid})


def audit(
    session: Session, start: datetime | None, until: datetime | None, stream: Callable[[int], Iterator[Ended]]
) -> Iterator[str]:
    period, before = _begin(session, start or EPOCH, until)
    ledger = _Ledger(period)
    yield ledger.head()
    held = [ledger.note(before)] if before else []  # A liar may have named too early a one.
    for q in () if ledger.complete() else stream(ledger.seq):
        if q.ended_at < period.start:
            held = [ledger.note(q)]
        else:
            yield from [*held, ledger.note(q)]
            held = []
        if ledger.complete():
            break
    yield from [*held, ledger.total()]


def _begin(session: Session, start: datetime, until: datetime | None) -> tuple[Period, Ended | None]:
    owner, nonce = session.author.app, uuid4().hex

    def believe(reply: api.AuditStart) -> tuple[Period, Ended | None]:
        p = session.verifier.period(reply["period"]["proof"])
        if (p.owner, p.nonce, _unix(p.start), _unix(p.until)) != (owner, nonce, _unix(start), _unix(until or p.until)):
            raise BadProofError("the period is not the one that was asked for")
        before = session.verifier.result(reply["before"]["proof"]) if "before" in reply else None
        if before and not (before.owner == owner and before.ended_at < p.start):
            raise BadProofError("that result is not the owner's, from before the period")
        return p, before

    return session.read("/v1/audit" + query({"nonce": nonce, "from": start, "until": until}), believe)


def verify_audit(verifier: Verifier, lines: Iterable[str]) -> Audited:
    """Shows offline that a bundle is complete, given its lines as they were written. It keeps none of them."""
    ledger, totalled = None, False
    for number, text in enumerate(lines, 1):
        proof, expected = _proof_in(text), ""
        if ledger is None:
            ledger = _Ledger(verifier.period(proof))
            expected = ledger.head()
        elif not ledger.complete():
            q = verifier.result(proof)
            opens = number == 2 and q.ended_at < ledger.period.start
            follows = opens or q.previous == ledger.seq
            if follows and q.owner == ledger.period.owner:
                expected = ledger.note(q)
        elif not totalled:
            expected, totalled = ledger.total(), True
        if text.strip() != expected.strip():
            raise BadProofError(f"line {number} is not what belongs there")
    if ledger is None or not totalled:
        raise BadProofError("the bundle breaks off before its total")
    return ledger.found


def _proof_in(text: str) -> api.Proof:
    try:
        (content,) = json.loads(text).values()
        return cast(api.Proof, content.get("proof"))
    except (ValueError, AttributeError) as error:
        raise BadProofError("that is no line of a bundle") from error


def _line(name: str, content: dict[str, object]) -> str:
    return compact({name: content}) + "\n"


def _bare(proof: api.Proof) -> dict[str, object]:
    return {name: proof.get(name) for name in ("height", "index", "path", "signature", "statement")}


def _unix(moment: datetime) -> int:
    return (moment - EPOCH) // timedelta(milliseconds=1)
