"""What a policy owes in all, by the seven rules of docs/POLICIES.md. It is written from their words, and not from the project's code."""
import functools
import math
from typing import NamedTuple

import book


class Version(NamedTuple):
    """A policy's terms, from one moment until the next version's."""
    start: float
    params: dict | None  # None while there is no cover
    period: int  # the number of the version that began its period
    number: int


class Loss(NamedTuple):
    """Something that a policy may count: one finding, or two as one incident."""
    first: float  # the earliest and the latest moment at which it may have begun
    last: float
    worth: float
    limits: tuple[tuple[int, float], ...]  # each period that it may lie in, in order, with the limit that it has there


class Paid(NamedTuple):
    """What some counted losses are paid."""
    total: float = 0
    period: int = 0  # that of the last of them
    before: float = 0  # the part of the total that does not count against that period's limit

    def then(self, loss: Loss) -> "Paid":
        """Pays a later loss as much as fits under each of its limits."""
        spent = {self.period: self.total - self.before}
        payment = max(0, min(loss.worth, *(limit - spent.get(period, 0) for period, limit in loss.limits)))
        period = loss.limits[-1][0]
        return Paid(self.total + payment, period, self.before if period == self.period else self.total)

    def beats(self, other: "Paid") -> bool:
        """Whether it ends with no less than another does, whatever losses follow."""
        return self != other and self.period == other.period and self.total >= other.total and self.before >= other.before


@functools.lru_cache(None)
def owed(losses: frozenset[Loss], hours: float) -> float:
    """The most that any choice of losses pays, where each surely began more than `hours` seconds after the one before."""
    ending_with: dict[Loss, list[Paid]] = {}
    for loss in sorted(losses):
        earlier = [paid for other, ways in ending_with.items() if other.last + hours < loss.first for paid in ways]
        ways = {paid.then(loss) for paid in [Paid(), *earlier]}
        ending_with[loss] = [paid for paid in ways if not any(other.beats(paid) for other in ways)]
    return max((paid.total for ways in ending_with.values() for paid in ways), default=0)


class Account:
    """One policy's losses, and what it has paid. Its final results are given to it in their order."""

    def __init__(self, versions: list[Version], hours: float) -> None:
        self.versions, self.hours = [Version(-math.inf, None, 0, 0), *versions], hours
        self.losses: frozenset[Loss] = frozenset()
        self.awarded: set[tuple[float, float]] = set()  # the beginnings of those that were worth something by their own terms
        self.paid: float = 0

    def in_force(self, first: float, last: float) -> list[Version]:
        """The versions under which a loss may have begun."""
        return [[v for v in self.versions if v.start <= first][-1], *(v for v in self.versions if first < v.start <= last)]

    def valued(self, answer: dict, first: float, last: float) -> Loss:
        """An answer under the least of the terms that were in force from one moment to another."""
        versions = self.in_force(first, last)
        worth = min(book.worth(answer, v.params) if v.params else 0 for v in versions)
        limits = {v.period: min(w.params["limit"] if w.params else 0 for w in versions if w.period == v.period) for v in versions}
        return Loss(first, last, worth, tuple(limits.items()))

    def readings(self, answer: dict, first: float, last: float) -> list[Loss]:
        """A finding by its own terms, and then as a later part of each awarded loss that it surely follows within the hours."""
        earlier = [(start, end) for start, end in self.awarded if start < first and last <= start + self.hours]
        return [self.valued(answer, first, last), *(self.valued(answer, start, end)._replace(last=max(end, last)) for start, end in earlier)]

    def add(self, readings: list[Loss]) -> None:
        self.losses |= {loss for loss in readings if loss.worth}
        if readings[0].worth:
            self.awarded.add((readings[0].first, readings[0].last))

    def due(self, award: int) -> float:
        """What the policy owes less what it has paid, which is never below nothing, and never above the claim's award."""
        return min(max(owed(self.losses, self.hours) - self.paid, 0), award)

    def owed_but_for_limits(self) -> float:
        return owed(frozenset(loss._replace(limits=((0, math.inf),)) for loss in self.losses), self.hours)

    def left(self) -> float:
        """What one more loss, of any size, would add under the last terms."""
        last = self.versions[-1]
        loss = Loss(math.inf, math.inf, math.inf, ((last.period, last.params["limit"] if last.params else 0),))
        return max(owed(self.losses | {loss}, self.hours) - self.paid, 0)
