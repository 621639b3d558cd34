"""The rules for the promises N1 to N16 of PROMISES.md."""
import math
from collections import defaultdict
from typing import TYPE_CHECKING

from wire import ENDED, RANK, unix

if TYPE_CHECKING:
    from judge import Judge

CHECKS = {
    "N1": "a deductible, a share and a limit give one sum, in any order of claims",
    "N2": "an outcome is what the result's answer, award and notes make it",
    "N3": "a vague report pays only what is sure, and is no denial",
    "N4": "a one-off question has its sites' answer, and is private",
    "N5": "a retry brings the rest of a loss, once",
    "N6": "only the adjuster rules, and a ruled loss is paid once",
    "N7": "an import makes all of a book or none, and nothing twice",
    "N8": "a limited token reads its own policies, and no other",
    "N9": "an audit bundle has just its period's results",
    "N10": "an export's transcripts are sealed, and hold no statement",
    "N11": "a list or a total of a past span is exact, at any node",
    "N12": "a folder of daily backups restores its results by itself",
    "N13": "an emptied node gives an old result or 503",
    "N14": "so does a node whose archive is away or damaged",
    "N15": "every node has the same timesheet, with every vote",
    "N16": "a delivery is signed with just the secrets in force",
}
OPEN_NOTES = {"across_threshold", "at_least", "beginning_in_doubt", "incident_undated", "began_after_asked", "too_early", "not_worked_out"}


def notes(q: dict) -> set[str]:
    return set(q.get("note", "").split(","))


def outcome(q: dict) -> str:
    """By the section "Outcomes" of docs/API.md, without its clause for results of older rules."""
    if q["status"] == "undetermined" or "inconclusive" in q["answer"] or notes(q) & OPEN_NOTES:
        return "unresolved"
    return "denied" if not q["paid"] and (not q.get("award") or "outside_cover" in notes(q)) else "awarded"


def results_apart(judge: "Judge") -> dict[str, dict]:
    """Holds the questions of trials_claims.py to the brief's promises, and returns their results."""
    results = {}
    for qid, sights in judge.group("sight", "id").items():
        shown = [s for s in sights if "question" in s]
        for sight in sights:
            before = max((RANK[s["question"]["status"]] for s in shown if s["r"] < sight["s"]), default=0)
            if before and sight["code"] not in (0, 429, 503) and judge.check("P1.found", "question" in sight, sight):
                judge.check("P3.status", RANK[sight["question"]["status"]] >= before, sight, "was", sight["question"])
        if not (ended := [s["question"] for s in shown if s["question"]["status"] in ENDED]):
            judge.check("P1.ends", not judge.whole, "acknowledged, and never ended:", *sights[-1:], *(s["question"].get("parked") for s in shown[-1:]))
            continue
        q = results[qid] = ended[0]
        judge.check("P2.same", all(other == q for other in ended), *{str(other): other for other in ended}.values())
        sealed = judge.opened(q["proof"], q)[2]
        judge.check("A34", [sealed[0].hex(), sealed[7], sealed[8], sealed[17]] == [qid, q.get("award", 0), q["paid"], q.get("note", "")], "its proof says otherwise:", q)
        if judge.whole:
            judge.check("P1.ends", judge.members <= {s["node"] for s in shown if s["question"]["status"] in ENDED}, "some node never gave", q)
    return results


def claims(judge: "Judge") -> None:
    results, on = results_apart(judge), defaultdict(list)
    for q in results.values():
        on[q["contract"]].append(q)
    for line in judge.of["expected"]:
        if (q := results.get(line["id"], {})):
            holds = all(q.get(field, 0) == value for field, value in line["want"].items()) and line.get("without") not in notes(q) and ("note" not in line or line["note"] in notes(q))
            judge.check(line["promise"], holds, "it must end with", line["want"], line.get("note", ""), "and is", q.get("outcome"), q)
    for line in judge.of["sum"] if judge.whole else ():
        paid = sum(q["paid"] for q in on[line["contract"]])
        judge.check(line["promise"], paid == line["total"], f"{line['contract']} is owed {line['total']}, and was paid {paid}:", *on[line["contract"]])
    for q in *judge.results.values(), *results.values():
        judge.check("N2", q.get("outcome") == outcome(q), f"it is {outcome(q)}, and says {q.get('outcome')}:", q)


def picked(judge: "Judge", filters: dict, prefix: str = "") -> list[dict]:
    """The results of acme's that meet some filters."""
    start, end = unix(filters["ended_after"]), unix(filters["ended_before"])
    named = [(field, filters[field]) for field in ("outcome", "status", "template", "app", "contract") if field in filters]
    return [q for at, q in judge.main_book if start <= at < end and q["contract"].startswith(prefix) and all(q.get(field) == value for field, value in named) and (q["paid"] or "paid" not in filters)]


def reports(judge: "Judge") -> None:
    for line in judge.of["pried"]:
        judge.check("N8", all(policy.startswith(line["prefix"]) for policy in line["policies"]), line, "shows", [p for p in line["policies"] if not p.startswith(line["prefix"])])
    for line in judge.of["counted"] if judge.whole else ():
        due, promise = picked(judge, line["filters"], line["prefix"]), "N8" if line["prefix"] else "N11"
        if "ids" in line:
            ids = [q["id"] for q in due]
            judge.check(promise, sorted(line["ids"]) == sorted(ids), line, line["filters"], f"lists {len(line['ids'])} of {len(ids)}, and differs in", sorted({*ids} ^ {*line["ids"]})[:5])
        else:
            totals = {"count": len(due), "paid": sum(q["paid"] for q in due), **{status: sum(q["status"] == status for q in due) for status in ENDED}}
            judge.check(promise, line["totals"] == totals, line, line["filters"], "has", line["totals"], "and not", totals)
    for line in judge.of["audit"] if judge.whole else ():
        if line["exit"] not in (1, -1) and judge.check("N9", line["exit"] == 0, line, line.get("out")):
            due = sorted(picked(judge, line["filters"]), key=lambda q: judge.seq.get(q["id"], 0))
            holds = line["ids"] == [q["id"] for q in due] and sum(paid["amount"] for paid in line["total"]["paid"] or []) == sum(q["paid"] for q in due) and line["verified"] == [0, 5][:1 + bool(due)]
            judge.check("N9", holds, line, line["filters"], f"has {len(line['ids'])} results of {len(due)},", line["total"], "and verify gave", line["verified"])


def old_results(judge: "Judge") -> None:
    for spell in judge.of["dug"]:
        for read in judge.of["read"]:
            if spell["s"] <= read["s"] <= spell["r"] and read["node"] in spell["nodes"] and read["code"] and judge.reached.get(read["id"], [math.inf] * 4)[3] < read["s"]:
                judge.check(spell["promise"], read["code"] in (429, 503) or read.get("q", read).get("status") in ENDED, read)


def timesheets(judge: "Judge") -> None:
    sheets, agreed = judge.of["timesheet"], defaultdict(set)
    for record in judge.records.values():
        for hearing in record["rounds"] or []:
            for seat in hearing.get("seats") or []:
                if sheets and seat.get("agrees") and hearing["verdict"] == "passed" and record["ended"]["time"].startswith(sheets[0]["month"]):
                    agreed[seat["validator"]].add(hearing["hearing"])
    for sheet in sheets:
        judge.check("N15", sheet["code"] == 200 and sheet["rows"] == sheets[0].get("rows"), sheet, sheet.get("rows"), "differs from", sheets[0], sheets[0].get("rows"))
        for row in sheet.get("rows") or []:
            holds = row["seats"] == row["votes"] + row["absences"] and row["votes"] >= max(row["dissents"], len(agreed[row["index"]]))
            judge.check("N15", holds, sheet, row, f"and the records have {len(agreed[row['index']])} hearings in which it agreed")


def secrets(judge: "Judge") -> None:
    """A change that got no sure reply may be made at any later time. A delivery's own timestamp says when it was signed, to the second."""
    changes = [line for line in judge.of["secrets"] if line["code"] in (0, 200, 503)]
    replaced = [min((later["r"] for later in changes[i + 1:] if later["code"] == 200), default=math.inf) if line["code"] == 200 else math.inf for i, line in enumerate(changes)]
    for e in judge.of["event"]:
        if e["by"] == "hook-1":
            judge.check("N16", any(line["secrets"] == e["secrets"] and line["s"] <= e["r"] and e["stamp"] <= until for line, until in zip(changes, replaced, strict=True)),
                        e, "was signed with the secrets", e["secrets"], "at", e["stamp"])
