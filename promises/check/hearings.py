"""The rules for how a vote record hangs together, and for how replies fit it and each other."""
import bisect
import itertools
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from judge import Judge


def check(judge: "Judge") -> None:
    for qid, record in judge.records.items():
        if q := judge.results.get(qid):
            rounds = record["rounds"] or []
            judge.check("P2.record", (record["status"], len(rounds)) == (q["status"], q["rounds"]), f"its record is {record['status']} after {len(rounds)} rounds:", q)
            for number, h in enumerate(rounds):
                shown = [seat for seat in h.get("seats") or () if seat.get("revealed")]
                judge.check("R3", all(h["called"]["height"] < seat.get("committed", 0) and seat.get("closed", 0) < seat["revealed"] for seat in shown), qid, shown)
                judge.check("P4", (h["verdict"] == "adjusted") == (number == 0 and "@ruling_of" in q["args"]), "only a ruling begins with an adjuster's word:", q)
            if q["status"] == "final":
                standing(judge, q, record)
    replies(judge)
    positions(judge)


def standing(judge: "Judge", q: dict, record: dict) -> None:
    last, sure = 0, False
    for number, h in enumerate(record["rounds"], 1):
        if h["verdict"] == "adjusted":
            last, sure = number, True
        elif h["verdict"] == "passed" and h.get("upholds"):
            sure = sure or h.get("sure", False)
        elif h["verdict"] == "passed":
            judge.check("R5", h.get("sure") or not sure, f"round {number} is an ordinary count, and displaced a sure one:", q)
            last, sure = number, h.get("sure", False)
        elif h["verdict"] != "repeated":
            judge.check("R5", sure, f"round {number} reached no count, and no sure one bears the answer out:", q)
    judge.check("R5", 0 < last == record.get("standing"), f"round {last} passed the last answer, and {record.get('standing')} stands:", q)
    for number, appeal in enumerate(record["appeals"] or (), 1):
        own = [h for h in record["rounds"] if h.get("appeal") == number and h["called"]["height"] >= appeal["filed"]["height"]]
        judge.check("A10", any(h["decided"] == appeal.get("decided") for h in own), f"appeal {number} was decided by no hearing of its own:", q)


def replies(judge: "Judge") -> None:
    for read in judge.of["read"]:
        if q := read.get("q"):
            is_whole = q["status"] not in ("accepted", "final") or all(q.get(name) for name in ("position", "answer"))
            judge.check("A5", q["id"] == read["id"] and is_whole, read, "gave", q)
        else:
            judge.check("A32", read["code"] in (0, 200, 404, 429, 503) or "suspended" in read.get("detail", ""), "a party's read was refused:", read)
    for ask in judge.of["ask"] if judge.whole else ():
        if ask.get("problem") == "idempotency_key_reused" and "batch" not in ask:
            judge.check("A3", ask["id"] in judge.results, "no body has that key:", ask)
    for line in judge.of["untyped"]:
        judge.check("A32", not line["replies"], "errors that are not application/problem+json:", line["replies"])


def positions(judge: "Judge") -> None:
    """A contract's count of positions is no less than any that had been shown, and no more than were given by then."""
    for contract, reads in judge.group("state", "contract").items():
        docket, reads = judge.dockets.get(contract, {}), [read for read in reads if read["code"] == 200]
        shown = sorted([(0, 0)] + [(judge.reached[qid][2], position) for position, qid in docket.items()] + [(read["r"], read["positions"]) for read in reads])
        highest = list(itertools.accumulate((position for _, position in shown), max))
        on_acceptance = judge.templates[judge.policies[contract]["template"]]["order"] == "acceptance"  # Otherwise a pending question has its position.
        for read in reads:
            least, newest = highest[bisect.bisect_left(shown, (read["s"], 0)) - 1], judge.sights.get(docket.get(read["positions"]), ())
            early = [s for s in newest if on_acceptance and s["op"] != "event" and read["r"] < s["s"] and judge.rank(s) == 1]
            judge.check("A7", read["positions"] >= least and not early, contract, read, f"has {read['positions']} positions, after {least}", *early[:1])
