"""The features through the Python SDK."""

from itertools import islice

from inputs import AMENDMENT, ONE_OFF, RULING, TEMPLATE, count, drive, load, unresolved
from tallyhall import Row, Tallyhall

hall = Tallyhall.from_dev()


def create() -> int:
    policies = load("policies")
    hall.create(TEMPLATE, policies)
    return len(policies)


def check() -> int:
    policies = load("policies")
    return len(policies) - len(hall.check_policies(TEMPLATE, policies))


drive(
    {
        "one-off": lambda: hall.decide_one_off("one-off", **ONE_OFF).outcome == "awarded",
        "check": check,
        "import": create,
        "policies": lambda: count(hall.contracts(prefix="P/")),
        "amend": lambda: len(hall.change_all(AMENDMENT)["changed"]),
        "claim": lambda: hall.decide("P/0", "claim").paid > 0,
        "batch": lambda: count(r for r in hall.ask_all(Row(**row) for row in load("claims")) if not isinstance(r, Exception)),
        "stream": lambda: count(islice(hall.stream(), len(load("claims")) + 2)),
        "questions": lambda: count(hall.questions()),
        "totals": lambda: hall.totals()["count"],
        "verify": lambda: hall.verifier.question(load("result")).status == "final",
        "to-retry": lambda: count(hall.questions(to_retry=True)),
        "to-rule": lambda: count(hall.questions(to_rule=True)),
        "retry": lambda: bool(hall.retry(unresolved())),
        "rule": lambda: bool(hall.adjust(unresolved(), RULING)),
        "timesheet": lambda: len(hall.timesheet()["validators"] or ()),
    }
)
