"""All that a call can raise, besides ValueError and TypeError for arguments that can never be sent."""

from dataclasses import dataclass, field

from .models import Undetermined
from .openapi import Problem, Proof


@dataclass
class Load:
    """What a failed `create` has left. It made no policy that is in neither list."""

    made: list[str] = field(default_factory=list)
    """The ids of those that are in force."""
    in_doubt: list[str] = field(default_factory=list)
    """Those that were sent, and may yet be."""
    refused: "dict[int, RefusedError]" = field(default_factory=dict)
    """Every bad one by its index, if the check found any. Then none was made."""

    def __str__(self) -> str:
        doubt = f", and {len(self.in_doubt)} more may have been" if self.in_doubt else ""
        cause = f", since {len(self.refused)} would be refused" if self.refused else ""
        return f"{len(self.made)} policies were made{doubt}{cause}"


class TallyhallError(Exception):
    """The base of the others."""

    load: Load | None = None
    """Set by `create`, when it was given several policies."""

    def __str__(self) -> str:
        return f"{super().__str__()} ({self.load})" if self.load else super().__str__()


class BadProofError(TallyhallError):
    """A reply claims something that the network did not seal."""


class ForkError(TallyhallError):
    """Two proofs both hold, and contradict each other: the network has sealed two histories.

    From then on the verifier raises this for every proof. Stop acting on results, and tell the operators.
    """

    def __init__(self, one: Proof, other: Proof) -> None:
        super().__init__(
            "the network has sealed two histories: "
            f"its seals of the heights {one['height']} and {other['height']} contradict each other"
        )
        self.evidence = {"one": one, "other": other}


class RefusedError(TallyhallError):
    """A node's refusal. The client raises one only once it is proved, or enough nodes have given it."""

    def __init__(self, problem: Problem) -> None:
        super().__init__(f"{problem['status']} {problem.get('title', '')}: {problem.get('detail', '')}")
        self.problem = problem
        self.status = problem["status"]
        self.code = problem.get("code", "")
        """Stable, unlike the message: act on this."""
        self.for_good = self.status in (402, 403, 404, 409, 422)
        """Whether a write will never be taken. If not, as after `unverified` or a proxy's 400, keep its key."""
        self.proved = False
        """Whether the network's seal proves the status and the code, in place of over a third of the nodes."""


class UndeterminedError(TallyhallError):
    """The question has ended, and will never have an answer."""

    def __init__(self, question: Undetermined) -> None:
        super().__init__(f"question {question.id} is undetermined: {question.reason}")
        self.question = question


class GaveUpError(TallyhallError, TimeoutError):
    """Time ran out. A write may still be taken, and it is safe to send it again.

    A change of a webhook raises it too, if it may have been made and the webhooks have changed since. List them first.
    """
