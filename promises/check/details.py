"""The rules for the finer promises, Z1 to Z131 of PROMISES.md, and for what scripted trials wrote down."""
import math
from collections import defaultdict
from typing import TYPE_CHECKING

import book
from wire import ENDED, unix

if TYPE_CHECKING:
    from judge import Judge

CHECKS = {
    "Z2": "a total has every claim that was acknowledged",
    "Z3": "the status is served whatever the log does",
    "Z4": "a question has just the fields of its status",
    "Z5": "other spacing is the same body, and another order is not",
    "Z6": "in a batch a key belongs to its first row",
    "Z7": "erased words under another token get text_erased",
    "Z8": "a write that cannot be verified is not refused for good",
    "Z9": "a refusal holds for older signatures, and not for a new one",
    "Z10": "errors are problem documents, and fields are in openapi.json",
    "Z11": "an answer of too early bars no new claim",
    "Z13": "an appeal's key with another reason gets 409",
    "Z14": "a holder's appeals are its own, and an appellant cannot ask",
    "Z17": "a later part has the better of its own terms and its first part's",
    "Z18": "what only a later limit withheld is due again",
    "Z19": "of closures within the hours of each other, the best that are apart are paid",
    "Z20": "nothing is paid in advance, and a proof holds the policy's dates",
    "Z21": "a policy that pays once pays no difference",
    "Z22": "a policy that pays every time does",
    "Z26": "an audited answer has a sure count, and its floor",
    "Z29": "a gap is not covered, and the waiting period runs again",
    "Z30": "a cancellation ends what was booked, and no filter undoes it",
    "Z32": "a template's versions are its publisher's, and never change",
    "Z33": "a move cannot change how a policy pays",
    "Z34": "after keep, only the old edition judges an earlier incident",
    "Z35": "what an offered edition finds counts like any other loss",
    "Z36": "a proposed move waits for every claimant",
    "Z37": "a retired version gets no policy",
    "Z38": "a filter picks just the caller's policies that meet it",
    "Z39": "a change by filter is all or none, and made once",
    "Z40": "a dry run changes nothing",
    "Z41": "a holder's payer has one question in its queue",
    "Z42": "a sponsored claim is paid, and its sponsor has no say",
    "Z43": "a watch pays an incident's later part, past the cover",
    "Z44": "a watch follows a correction within the tolerance",
    "Z45": "a watch claims again without waiting out a window",
    "Z48": "a watch goes on after the cover",
    "Z49": "a schedule is from 5 seconds to 7 days",
    "Z50": "a sweep takes in covers that ended lately, and keys that are taken",
    "Z51": "a CSV has every question",
    "Z52": "a span has its start and not its end, and a page has a limit",
    "Z53": "results after a recovery have numbers of 15 digits",
    "Z54": "after a recovery, a webhook waits only if its disk went back",
    "Z62": "verify takes other spacing, and no unknown or repeated member",
    "Z63": "an open question has no export",
    "Z65": "a backup that was saved restores its results by itself",
    "Z66": "a backup holds no statement, and no note of votes",
    "Z67": "a restore does not overwrite data",
    "Z92": "nobody can ask under a suspension or a quarantine",
    "Z94": "a revoked key cannot be added again",
    "Z95": "a token outlives its maker, and the last full key stays",
    "Z96": "an admin reads nothing more, and only a reader publishes",
    "Z97": "totals, search and the overview show a stranger nothing",
    "Z98": "a claimant erases only its own texts",
    "Z99": "a signed read is for one time, target and network",
    "Z125": "a feed that has rolled over is no silence",
    "Z129": "a request's stated sizes are taken, and no more",
    "Z130": "the same, for a template's times",
}
ACCEPTED, ANSWERED, OPEN = {"accepted"}, {"accepted", "final"}, {"pending", "accepted"}
ALWAYS = {"id", "contract", "owner", "template", "asked_at", "app", "key", "args", "tokens"}
NEEDS = {"pending": set(), "accepted": {"position", "answer"}, "final": {"position", "answer", "ended_at", "terms"}, "undetermined": {"ended_at", "terms"}}
ONLY_IN = {"answer": ANSWERED, "ranges": ANSWERED, "award": ANSWERED, "paid": {"final"}, "outcome": set(ENDED), "disputed": ACCEPTED, "appealable_until": ACCEPTED, "windows": ACCEPTED,
           "parked": OPEN, "waits_behind": OPEN, "ended_at": set(ENDED), "proof": set(ENDED)}
BAD_LUCK = 1e-6


def scripts(judge: "Judge") -> None:
    on = defaultdict(list)
    for q in judge.results.values():
        on[q["contract"]].append(q)
    for line in judge.of["shown"]:
        judge.check(line["promise"], line.get("got") == line["want"], line, "was", line.get("got"), "and not", line["want"])
    for trial in judge.trials.values():
        if "promise" in trial and (q := judge.results.get(trial["id"])):
            noted = not trial.get("note") or trial["note"] in q.get("note", "").split(",")
            judge.check(trial["promise"], q["status"] == "final" and q["paid"] == trial["paid"] and noted, f"the trial '{trial['kind']}' is due {trial['paid']} {trial.get('note', '')}:", q)
    for owed in judge.of["owed"] if judge.whole else ():
        paid = sum(q["paid"] for q in on[owed["contract"]])
        judge.check(owed["promise"], paid == owed["total"], f"{owed['contract']} is owed {owed['total']}, and was paid {paid}:", *on[owed["contract"]])
    for prompt in judge.of["prompt"] if judge.whole else ():
        if first := judge.results.get(prompt["id"]):
            others = [q for q in on[first["contract"]] if q["id"] != first["id"]]
            judge.check(prompt["promise"], any(unix(q["asked_at"]) < unix(first["ended_at"]) for q in others), "no other claim was opened during the window of", first, *others)


def forms(judge: "Judge") -> None:
    documented = {field for schema in judge.of["schema"] for field in schema["fields"]}
    for q in {id(s["q"]): s["q"] for sights in judge.sights.values() for s in sights if "q" in s}.values():
        wrong = (ALWAYS | NEEDS[q["status"]]) - q.keys() | {field for field, statuses in ONLY_IN.items() if q.get(field) and q["status"] not in statuses}
        judge.check("Z4", not wrong, "it is wrong about", sorted(wrong), q)
        judge.check("Z10", q.keys() <= documented, "openapi.json lacks", q.keys() - documented)
    for line in (line for lines in judge.of.values() for line in lines if "titled" in line):
        judge.check("Z10", line["titled"] == line["code"] and line.get("problem"), "it is no problem document:", line)


def hearings(judge: "Judge") -> None:
    recovered = min((line.get("r", math.inf) for line in judge.of["strike"] if line["aim"] == "recoveries"), default=math.inf)
    for qid, record in judge.records.items():
        q = judge.results.get(qid, {})
        if qid in judge.seq and qid in judge.asks and min(a["s"] for a in judge.asks[qid]) > recovered:
            judge.check("Z53", len(str(judge.seq[qid])) == 15, f"its seq is {judge.seq[qid]}:", q)
        if q.get("status") != "final":
            continue
        template, standing = judge.templates[q["template"]], record["rounds"][record.get("standing", 0) - 1]
        if "audit" in template["more"]:
            judge.check("Z26", standing.get("sure") and 3 * standing["bar"] >= 2 * standing["rung"], q, {k: standing.get(k) for k in ("sure", "bar", "rung")})
        for a in judge.appeals.get(qid, ()):  # No trial's holder appeals twice.
            if a.get("app", "").startswith("holder:") and a["code"] in (202, 409) and judge.reached[qid][2] < a["s"] and a["r"] < unix(record["accepted"]["time"]) + template["window"]:
                judge.check("Z14", a["code"] == 202, "a holder's first appeal was refused within its window:", a)


def swayed(judge: "Judge", q: dict) -> bool:
    """Whether liars completed the bar of a divided claim by copying, as promise P4 allows. The seats are then not evenly divided.

    They must have been lying in the protocol at the time. Each honest seat must have given its own model's reading, and most of the honest must have read what passed.
    """
    record, liars = judge.records.get(q["id"]), judge.run["liars"]
    if q["status"] != "final" or not record or not record.get("standing"):
        return False
    hearing, split = record["rounds"][record["standing"] - 1], book.SPLITS[judge.trials[q["id"]]["kind"]]
    own = {v: split[v % 2] for v in range(judge.run["validators"])}
    gave = {seat["validator"]: seat["answer"].get("hours") for seat in hearing["seats"] if "answer" in seat}
    agree, honest = {v for v, hours in gave.items() if hours == q["answer"].get("hours")}, own.keys() - set(liars)
    return (any(f["plan"] == "traitors" and f["s"] <= unix(q["ended_at"]) and unix(q["asked_at"]) <= f["r"] for f in judge.of["fault"])
            and all(hours == own.get(v) for v, hours in gave.items() if v not in liars) and any(gave[v] != own.get(v) for v in agree)
            and len(agree) >= hearing["bar"] and 2 * len(agree & honest) > len(honest))


def borderline(judge: "Judge") -> None:
    """Half of the models read a sum that pays nothing. That needs only an ordinary count, so it passes whenever the draw falls on them, and must pass no more often."""
    n, draws, zeros = judge.run["validators"], set(), set()
    for qid, record in judge.records.items():
        if judge.trials.get(qid, {}).get("kind") != book.BORDERLINE or not (q := judge.results.get(qid)) or swayed(judge, q):
            continue
        draws |= {h["hearing"] for h in record["rounds"]}
        if q["status"] == "final":
            zeros.add(record["rounds"][-1]["hearing"])
        judge.check("R23.zero", q.get("cause") == "disagreement" or q["status"] == "final" and not q["award"], "the models were evenly divided on whether anything is due:", q)
    low = (n + 1) // 2
    luck = sum(math.comb(low, k) * math.comb(n - low, 5 - k) for k in (4, 5)) / max(math.comb(n, 5), 1)  # No bar is lower than 4 of 5.
    as_many = sum(math.comb(len(draws), k) * luck ** k * (1 - luck) ** (len(draws) - k) for k in range(len(zeros), len(draws) + 1))
    if draws:
        judge.check("R23.zero", as_many >= BAD_LUCK, f"{len(zeros)} of {len(draws)} evenly divided hearings ended in a final 0, where luck gives {luck:.1%}")
