"""One-off questions and pinned files: their trial, and its rules."""
import asyncio
import hashlib
from typing import TYPE_CHECKING

import book
from trials import Trial
from wire import Reply, question_id, unix

if TYPE_CHECKING:
    from judge import Judge

PLAIN, SILENT, SWAPPED, COPIED, APPEALED = KINDS = "one site lies", "silent", "swapped first", "one copy swapped", "swapped and appealed"


class OneOff(Trial):
    async def run(self) -> None:
        c, kind = self.c, self.kind
        hours, other = self.dice.sample([31, 55], 2)
        true, false = (book.page(self.subject, book.closure(self.began, h)) for h in (hours, other))
        urls, pins = [f"{site}/port/{self.subject}" for site in self.sites], []
        if kind not in (PLAIN, SILENT):
            true, false = ([page[0], page[1].replace("@EDITION@", "1")] for page in (true, false))
            pins = [hashlib.sha256(page[1].encode()).hexdigest() for page in (true, false)]
        served: dict[str, list] = {PLAIN: [true, false, true], SILENT: [None, true, None], SWAPPED: [false], COPIED: [false, true], APPEALED: [true]}
        pages = dict(zip(urls, served[kind]))
        await c.world.tell({"pages": pages})

        key, sources = c.name("one-off-"), [url + (f"#sha256={pins[0]}" if pins else "") for url in pages]
        body = {"question": book.ONE_OFF_QUESTION, "sources": sources, "answer": "bool", "patience": f"{book.ONE_OFF_TERMS['patience']}s", "appellants": ["broker"]}
        c.note("one-off", id=question_id("acme", key), kind=kind, truth=hours > book.ONE_OFF_HOURS, pins=pins)
        q = next(filter(None, await asyncio.gather(self.put(key, body), self.put(key, body))), None)
        if not q:
            return
        c.spawn(self.put(key, {**body, "question": "Or was it?"}))
        c.spawn(c.probe("A31", [403], "stranger", "GET", "/v1/questions/" + q["id"]))
        q = await c.until(q, "accepted")
        if kind == APPEALED and q["status"] == "accepted":
            await c.world.tell({"pages": {urls[0]: self.dice.choice([false, false, None])}})
            await c.appeal(q, "broker")
        await c.until(q, "final")
        await self.put(key, body)
        await c.probe("A31", [403], "stranger", "GET", f"/v1/questions/{q['id']}" + self.dice.choice(["", "/record", "/export"]))

    async def put(self, key: str, body: dict) -> dict | None:
        claim = {"app": "acme", "key": key, "contract": "@" + question_id("acme", key), "args": body}

        async def attempt() -> Reply:
            reply = await self.c.call("acme", "POST", "/v1/one-offs", body, key)
            self.c.asked(claim, reply.facts(), reply.body if reply.ok else None)
            return reply
        reply = await self.c.persist(attempt)
        return reply.body if reply.ok else None


def went_unheard(judge: "Judge", q: dict) -> bool:
    """An answer outlives an appeal only by votes (R11). The wait for its file is no fault, so one must outlast a patience of its own after that."""
    appeals, patience = judge.records.get(q["id"], {}).get("appeals"), book.ONE_OFF_TERMS["patience"]
    if not appeals:
        return False
    since, ended = unix(appeals[-1]["filed"]["time"]) + patience, unix(q["ended_at"])
    return judge.outwaited(q, since, ended) and bool(judge.upset(since, ended))


def had_no_model(judge: "Judge", q: dict) -> bool:
    """An outage of every model that outlasts an appeal's patience ends it, whatever became of its file (P8). Nobody voted, and the reason names the models."""
    record, everyone = judge.records.get(q["id"], {}), list(range(judge.run["validators"]))
    if not record.get("appeals") or record["rounds"][-1].get("reveals") or not q["reason"].startswith("the models"):
        return False
    filed, ended = unix(record["appeals"][-1]["filed"]["time"]), unix(q["ended_at"])
    outages = {f"model {how} at {everyone}" for how in ("503", "reset", "hang", "429", "401", "nonsense")}
    return any(judge.outwaited(q, max(fault["s"], filed), min(fault["r"], ended)) for fault in judge.of["fault"] if fault["what"] in outages)


def check(judge: "Judge") -> None:
    for trial in judge.of["one-off"]:
        if not (q := judge.results.get(trial["id"])):
            continue
        kind, promise, asked, ended = trial["kind"], "Q2" if trial["pins"] else "Q1", unix(q["asked_at"]), unix(q["ended_at"])
        if q["status"] == "final":
            judge.check(promise, kind not in (SILENT, SWAPPED) and q["answer"] == {"value": trial["truth"]}, f"trial '{kind}', whose truth is {trial['truth']}:", q)
            judge.check(promise, all("sha256:" + pin in q.get("note", "").split(",") for pin in trial["pins"][:1]), "it does not name its pin:", q)
            if record := judge.records.get(q["id"]):
                judge.check(promise, any(h.get("sure") and h["verdict"] == "passed" for h in record["rounds"]), "it had no sure count:", q)
        elif q["cause"] == "fault":
            judge.check("P8.patience", judge.outwaited(q, asked, ended), f"trial '{kind}':", q)
            judge.check(promise, kind == SILENT or not q.get("position") or went_unheard(judge, q) or had_no_model(judge, q), "an answer that was accepted fell to a fault:", q)
            if kind == SWAPPED and not judge.upset(asked - 30, ended):
                judge.check(promise, all(pin in q["reason"] for pin in trial["pins"]), "its reason lacks a digest:", q)
        else:
            judge.check(promise, (kind, q["cause"]) == (SILENT, "inconclusive"), f"trial '{kind}':", q, judge.upset(asked - 30, ended))


def strikes(judge: "Judge") -> dict[str, int]:
    return {"swapped files appealed": sum(bool(judge.records.get(trial["id"], {}).get("appeals")) for trial in judge.of["one-off"])}
