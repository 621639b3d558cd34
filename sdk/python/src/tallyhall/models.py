"""What the client takes and gives.

Whatever is proved is a frozen object, read from the sealed statement itself. Whatever is one
node's word stays a dictionary, of a type in `tallyhall.openapi`.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from datetime import datetime
from typing import Any, Literal, TypedDict

from . import openapi as api

Outcome = Literal["awarded", "denied", "unresolved"]
"""It is `denied` only if the evidence settles that nothing is owed.

It is `unresolved` if the evidence does not settle the sum, even where a part was paid.
"""


@dataclass(frozen=True)
class Row:
    """One question to ask. The same key and arguments always name the same question."""

    contract: str
    key: str
    args: Mapping[str, Any] = field(default_factory=dict)
    metadata: Mapping[str, Any] | None = None
    """It comes back with the result. It goes on the log, so it should hold nothing personal."""
    links: Sequence[str] = ()
    """Articles for the validators to read too."""
    statement: str = ""
    """The claimant's own words. They stay off the log, reach no model, and can be erased."""


@dataclass(frozen=True, kw_only=True)
class Open:
    """A question that has not ended. It may still change, so it has no `paid`."""

    id: str
    status: Literal["pending", "accepted"]
    contract: str
    owner: str
    key: str
    request: str
    disputed: bool
    reported: api.Question = field(repr=False)
    """All of it, such as the answer so far and the deadline for appeals."""


@dataclass(frozen=True, kw_only=True)
class Sealed:
    """What every proved result has."""

    id: str
    seq: int
    """Its place among all ended questions, from 1, at every node."""
    previous: int
    """The `seq` of the last result on a contract of the same owner, or 0."""
    contract: str
    owner: str
    template: str
    terms: str
    """The digest of the template's source and the parameters that applied: see `terms_digest`."""
    policy_version: int
    policy_made_at: datetime
    cover_from: datetime
    currency: str = ""
    """The policy's, if it has one."""
    policy_metadata: dict[str, Any] | None = None
    app: str
    key: str
    args: dict[str, Any]
    metadata: dict[str, Any] | None
    links: list[str]
    statement_hash: str
    request: str
    asked_at: datetime
    ended_at: datetime
    position: int
    """Its place on its contract, from 1; 0 if no answer was ever accepted."""
    rounds: int
    tokens: api.Tokens
    """What its hearings cost, by their seats' reports."""
    record_digest: str
    proof: api.Proof = field(repr=False)


@dataclass(frozen=True, kw_only=True)
class Final(Sealed):
    """A proved answer. Pay `paid`."""

    status: Literal["final"] = "final"
    outcome: Outcome
    answer: dict[str, Any]
    ranges: dict[str, dict[str, float]]
    quotes: list[api.Quote] = field(default_factory=list)
    """For a one-off question: the passages that one validator gave, of those who agreed."""
    note: str
    """Codes for why less is due than the answer alone suggests, joined by commas.

    With `adjusted`, the answer is an adjuster's word.
    """
    reason: str
    """Empty, unless something was passed over, such as a link that could not be read."""
    award: int
    paid: int


@dataclass(frozen=True, kw_only=True)
class Undetermined(Sealed):
    """It has no `paid`, so code that forgets to look at `status` fails its type check."""

    status: Literal["undetermined"] = "undetermined"
    outcome: Literal["unresolved"] = "unresolved"
    cause: str
    reason: str


Ended = Final | Undetermined
Question = Open | Ended


@dataclass(frozen=True)
class Receipt:
    """The proof that a request is on the log, with the template and the terms that it was bound to, if any."""

    request: str
    template: str
    terms: str
    proof: api.Proof = field(repr=False)


@dataclass(frozen=True)
class Acknowledged:
    """A question, with the proof that a request about it is on the log."""

    question: Question
    receipt: Receipt

    @property
    def id(self) -> str:
        return self.question.id


@dataclass(frozen=True)
class Event:
    """One step in a question's life. Only its end is proved."""

    id: str
    type: str
    at: datetime
    question: Question
    side: str | None = None
    missed_after: str | None = None
    """If set, the node lacks some events since the one with this id. None is a result. Read from there again."""


class Filter(TypedDict, total=False):
    """Picks questions for a list. Each span includes its start and leaves out its end."""

    contract: str
    template: str
    owner: str
    app: str
    key: str
    status: Literal["pending", "accepted", "final", "undetermined", "open", "ended"]
    outcome: Literal["awarded", "denied", "unresolved", "inconclusive"]
    cause: str
    to_retry: bool
    """Only the unresolved claims that neither you nor their asker has asked again under the key `ID/retry`."""
    to_rule: bool
    """Only the unresolved claims that await the ruling of their policy's adjuster."""
    named: bool
    disputed: bool
    parked: bool
    paid: bool
    asked_after: datetime
    asked_before: datetime
    ended_after: datetime
    ended_before: datetime
    appealable_before: datetime
