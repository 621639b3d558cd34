"""The rules for what one node proves by itself: how an open question stands, that there is no such question, and that a refusal is final."""
import base64
import json
from collections import defaultdict
from typing import TYPE_CHECKING

from wire import ENDED, H, unix

if TYPE_CHECKING:
    from judge import Judge

ENTRY, TIME, SINCE, UNKNOWN, REFUSAL = range(14, 19)


def shown_by(entry: list, time: list[int]) -> dict:
    """What an open question's JSON must say, with each window as its appeals left and its deadline."""
    r, disputed, heard, overturns, windows = entry
    millis, clock, passed_height, passed_clock = time

    def deadline(opened: int, ends: int) -> int:
        closed = opened <= passed_height and ends <= passed_clock
        return 0 if closed or not opened else millis + max(ends - clock, 0)
    return {"id": r[0].hex(), "request": r[1].hex(), "contract": r[2], "status": "accepted" if r[6] else "pending", "position": r[5], "answer": r[6] and json.loads(r[6]),
            "award": r[7], "app": r[11][0], "key": r[11][1], "args": json.loads(r[11][2]), "template": r[12][0], "owner": r[13], "note": r[17],
            "disputed": disputed, "appeals_heard": heard, "overturns": overturns,
            "windows": r[6] and {side: (left, deadline(opened, ends)) for side, (opened, ends, left) in zip(("payer", "claimant"), windows, strict=True)}}


def windows_of(q: dict) -> dict:
    return {side: (w["appeals_left"], round(1000 * unix(w["appealable_until"])) if "appealable_until" in w else 0) for side, w in q.get("windows", {}).items()}


def reads(judge: "Judge") -> None:
    proved = [read for read in judge.of["read"] if "open_proof" in read]
    receipts = [line for line in judge.of["ask"] + judge.of["appeal"] if line.get("receipt")]
    taken = defaultdict(list)
    for line in receipts:
        taken[line["id"]].append((line["receipt"]["proof"]["height"], line["op"], line["digest"]))

    for read in proved:
        proof, q = read["open_proof"], read.get("q")
        promise, height, joined = "A49" if q else "A50", proof["entry"]["height"], base64.b64decode(proof["challenges"])
        since, entry, time = (judge.opened(proof[part], read) for part in ("since", "entry", "time"))
        ours = read["challenge"] in (joined[at:at + 16].hex() for at in range(0, len(joined), 16))
        judge.check(promise, ours and since == {SINCE: H("challenges", joined)}, "its proof is for another read:", read)
        known = judge.sealed_before(read["s"])
        judge.check(promise, known < proof["since"]["height"] <= height == proof["time"]["height"], f"its proof is no news after height {known}:", read)
        before = {(op, digest) for at, op, digest in taken[read["id"]] if at <= height}
        result = judge.results.get(read["id"], {})
        judge.check(promise, "proof" not in result or height < result["proof"]["height"], f"it had ended by height {height}:", read)
        if not q:
            judge.check(promise, read["code"] == 404 and entry == {UNKNOWN: bytes.fromhex(read["id"])}, "its proof is of something else:", read, entry)
            judge.check(promise, not before, f"it had been taken by height {height}:", read)
        elif judge.check(promise, ENTRY in entry and TIME in time and q["status"] not in ENDED, "its proof is of something else:", read, entry):
            said = {**q, "windows": windows_of(q)}
            differs = [name for name, value in shown_by(entry[ENTRY], time[TIME]).items() if (value or None) != (said.get(name) or None)]
            judge.check(promise, not differs, read, "differs from its proof in", differs)
            stood(judge, read, result, appeals=sum(op == "appeal" for op, _ in before))


def stood(judge: "Judge", read: dict, result: dict, appeals: int) -> None:
    """A sealed entry could itself be stale. So it is held against the appeals that had receipts by its height, and against the vote record."""
    q, height, record = read["q"], read["open_proof"]["entry"]["height"], judge.records.get(read["id"])
    judge.check("A49.stood", q["disputed"] or q.get("appeals_heard", 0) >= appeals, f"{appeals} appeals had been taken by height {height}:", read, q)
    if not record or result.get("status") != "final":
        return
    filed = [a for a in record["appeals"] or [] if a["filed"]["height"] <= height]
    heard = [a for a in filed if "decided" in a and a["decided"]["height"] <= height]
    true = record["accepted"]["height"] <= height, len(heard) < len(filed), len(heard)
    judge.check("A49.stood", (q["status"] == "accepted", q["disputed"], q.get("appeals_heard", 0)) == true,
                f"at height {height}, its record has (accepted, disputed, appeals heard) as {true}:", read, q)
    if q["status"] == "accepted" and len(heard) == len(record["appeals"] or []):
        judge.check("A49.stood", q["answer"] == result["answer"], "no later appeal changed its answer:", read, q, result)


def refusals(judge: "Judge") -> None:
    for signature, copies in judge.group("signed", "signature").items():
        taken = [copy for copy in copies if copy["code"] == 202]
        for copy in copies:
            if "proof" in copy:
                told = [bytes.fromhex(copy["digest"]), bytes.fromhex(signature), copy["code"], copy["problem"]]
                judge.check("A51", judge.opened(copy["proof"], copy) == {REFUSAL: told}, "its proof is of something else:", copy)
                judge.check("A51", not taken, "one signature was refused for good, and taken:", copy, *taken[:1])
