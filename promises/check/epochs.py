"""The rules for who the validators are: their chain of epochs, their seats and their shares."""
import base64
import functools
import json
import math
from typing import TYPE_CHECKING, NamedTuple

import archive
import book
from wire import H, signs, unix

if TYPE_CHECKING:
    from judge import Judge

ORDINARY_RISK, SURE_RISK, FOOLED = .02, 1e-9, .05


class Epoch(NamedTuple):
    digest: str
    first: int  # height
    keys: dict[int, str]  # by number, of those who have not left
    window: float


def keys_in(body: dict) -> dict[int, str]:
    return {v: validator["key"] for v, validator in enumerate(body["validators"]) if validator.get("key")}


def follow(last: Epoch, line: dict) -> tuple[Epoch, bool]:
    """Returns the epoch in a reply, and whether it may come after the last. A document is signed as it is written."""
    text = base64.b64decode(line["document"]).decode()
    start = text.index("{", 1)
    body, end = json.JSONDecoder().raw_decode(text, start)
    digest = H("epoch", text[start:end])
    epoch = Epoch(digest.hex(), line["first"], keys_in(body), body["hall"]["appeal_window"] / 1e9)

    def is_signed_by(keys: dict[int, str]) -> bool:
        signers = {s["by"] for s in json.loads(text)["signatures"] if s["by"] in keys and signs(base64.b64decode(keys[s["by"]]), digest, base64.b64decode(s["signature"]))}
        return 3 * len(signers) > 2 * len(keys)
    return epoch, body["previous"] == last.digest and epoch.first > last.first and is_signed_by(last.keys) and is_signed_by(epoch.keys)


def chain(judge: "Judge") -> list[Epoch]:
    genesis, shown = judge.of["genesis"][0], judge.group("epoch", "number")
    epochs = [Epoch(judge.run["network"], 0, keys_in(genesis), genesis["window"])]
    while found := [line for line in shown.get(len(epochs), ()) if line["code"] == 200]:
        first = min(found, key=lambda line: line["r"])
        begun = min((line for line in judge.of["epoch"] if line["code"] == 200 and line["number"] >= len(epochs)), key=lambda line: line["r"])
        for line in shown[len(epochs)]:
            if line["code"] == 200:
                judge.check("A37", (line["first"], line["document"]) == (first["first"], first["document"]), "two accounts of one epoch:", first, line)
            elif line["code"] == 404:
                judge.check("A37", line["s"] < begun["r"], "an epoch was not found:", line, "after", begun)
        epoch, allowed = follow(epochs[-1], first)
        judge.check("A37", allowed, "it may not follow the epoch before:", first)
        epochs.append(epoch)
    for line in judge.of["drained"]:
        for status in line["statuses"]:
            said = [status.get(name) for name in ("network", "epoch", "validators", "appeal_window_s")]
            judge.check("A37", said == [judge.run["network"], len(epochs) - 1, len(epochs[-1].keys), epochs[-1].window], f"validator {status.get('validator')} ends in", said)
    true = [[judge.run["network"], judge.run["public_key"], number, len(epoch.keys), epoch.window] for number, epoch in enumerate(epochs)]
    for line in judge.of["status"] if judge.whole else ():
        said = [line.get(name) for name in ("network", "public_key", "epoch", "validators", "appeal_window_s")]
        judge.check("A37", said in true, line, "is in no epoch of this network:", said)
    return epochs


@functools.lru_cache(None)
def odds(validators: int, last: int, rung: int, agreed: int) -> float:
    """The chance that so many seats of a rung lie or are fooled, if a third of the validators lie, and those who are drawn last do not."""
    liars, pool = (validators - 1) // 3, validators - last
    if rung > pool:  # Those who are drawn last then sit too.
        pool = rung
    return sum(math.comb(liars, lying) * math.comb(pool - liars, rung - lying) / math.comb(pool, rung)
               * math.comb(rung - lying, fooled) * FOOLED ** fooled * (1 - FOOLED) ** (rung - lying - fooled)
               for lying in range(min(liars, rung) + 1) for fooled in range(max(agreed - lying, 0), rung - lying + 1))


def is_read_again(rounds: list[dict], epochs: list[Epoch]) -> bool:
    """Only a draw that has lost a validator is made afresh. Its reading is then no `repeat`, and must follow one that was divided too."""
    def is_redrawn(before: dict, after: dict) -> bool:
        old, new = (epochs[h["draw"]["epoch"]].keys for h in (before, after))
        return bool(old.items() - new.items()) and before["verdict"] == "repeated" and all(h.get("reveals", 0) > h.get("agreed", 0) for h in (before, after))
    return any(h.get("repeat") for h in rounds) or is_redrawn(rounds[0], rounds[-1])


def histories(judge: "Judge", hearing: dict) -> list[list[dict]]:
    """The rounds that led each question to a hearing. One that joined a second reading does not show the first in its own record."""
    records = (judge.records.get(qid, {}) for qid, trial in judge.trials.items() if trial["kind"] == book.DIVIDED)
    return [record["rounds"][:number] for record in records for number, h in enumerate(record.get("rounds") or (), 1)
            if (h["hearing"], h["draw"]) == (hearing["hearing"], hearing["draw"])]


def check(judge: "Judge") -> None:
    epochs = chain(judge)

    def at(height: int) -> Epoch:
        return [epoch for epoch in epochs if epoch.first <= height][-1]
    for qid, record in judge.records.items():
        q = judge.results.get(qid, {})
        if judge.trials.get(qid, {}).get("kind") == book.DIVIDED:
            again = is_read_again(record["rounds"], epochs) or any(is_read_again(rounds, epochs) for rounds in histories(judge, record["rounds"][-1]))
            judge.check("R23", again, "its pages were not read again:", q)
        if (q.get("template"), q.get("status")) == (book.ONE_OFF, "final"):
            opened, window = max(unix(moment["time"]) for moment in [record["accepted"], *(a["decided"] for a in record["appeals"] or ())]), at(record["asked"]["height"]).window
            judge.check("P9.window", unix(q["ended_at"]) - opened >= window - .1, f"its epoch's window is {window} s:", q)
        for hearing in [h for h in record["rounds"] or () if h["verdict"] != "adjusted"]:
            draw, seats = hearing["draw"], hearing.get("seats") or []
            then = at(draw["height"])
            heard = all(seat["validator"] in then.keys and at(seat[step]).keys.get(seat["validator"]) == then.keys[seat["validator"]]
                        for seat in seats for step in ("committed", "revealed") if seat.get(step))
            judge.check("O6.seats", epochs.index(then) == draw["epoch"] and heard and all(seat["validator"] in then.keys for seat in seats), qid, draw, seats)
            if hearing["verdict"] == "passed" and hearing["rung"] < len(then.keys):
                chance = odds(len(then.keys), len(draw.get("last") or ()), hearing["rung"], sum(bool(seat.get("agrees")) for seat in seats[:hearing["rung"]]))
                judge.check("P4.odds", chance <= (SURE_RISK if hearing.get("sure") else ORDINARY_RISK), qid, f"liars pass such a count with a chance of {chance:.2g}:", seats)
    for line in judge.of["secrets"]:
        shares = {name.replace("founder.json", "keys.json") for name in line["files"]}  # Those two lead to the founding's.
        judge.check("O6.shares", len(shares) == (not line["removed"]) and not line.get("running"), line, "was removed" * line["removed"], "and has", line["files"])
    for line in judge.of["standings"]:
        judge.check("O1", set(line["convicted"]) <= set(judge.run["liars"]), "honest validators are said to have sent false shares:", line["convicted"])


def cuts(judge: "Judge") -> None:
    """A node that hears nobody can be sure only of the results that it has."""
    for cut in judge.of["cut"]:
        served: dict[int, list[tuple[float, int]]] = {v: [(0, 0)] for v in cut["nodes"]}  # when each first served a later result than before
        for line in judge.of["read"] + judge.of["state"] + judge.of["ask"]:
            if line.get("node") not in cut["nodes"] or not cut["s"] < line["s"] < line["r"] < cut["r"] or not line["code"]:
                continue
            seq = judge.seq.get(line.get("id"), 0)
            if line["op"] == "ask":
                is_new = min(ask["s"] for ask in judge.asks[line["id"]]) > cut["s"]
                judge.check("A8", line["code"] != 202 or not is_new or cut.get("hears"), "it cannot have seen this on the log:", line, cut)
            elif line["op"] == "read" and line["code"] == 200 and judge.rank(line) == 3:
                if seq > served[line["node"]][-1][1]:
                    served[line["node"]].append((line["r"], seq))
                judge.check("A8", True)
            else:
                judge.check("A8", line["code"] not in (200, 404), "it could not know:", line, cut)
                had = 0 < seq <= max(latest for when, latest in served[line["node"]] if when < line["s"])
                judge.check("A8", not had or archive.is_blamed(judge, line), "it had served this result, or a later one:", line, cut)
