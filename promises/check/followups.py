"""Retries and rulings: a trial in which a claim gets no answer and is followed up, and the rules for what comes of that."""
import asyncio
from collections import defaultdict
from typing import TYPE_CHECKING

import book
from clients import ADJUSTER, Clients
from trials import FAILURES, Trial
from wire import now, unix

if TYPE_CHECKING:
    from judge import Judge

KINDS = "retry", "ruling"
SENT = "@retry_of", "@ruling_of", "@version", "@answer"


async def list_unresolved(c: Clients, owner: str, contract: str | None = None) -> None:
    query, s, ids, cursor = f"/v1/questions?unresolved=true&owner={owner}" + (f"&contract={contract}" if contract else ""), now(), [], ""
    while (reply := await c.persist(lambda: c.call(owner, "GET", query + (cursor and "&cursor=" + cursor), timeout=30), 5)).ok:
        ids += [q["id"] for q in reply.body.get("questions") or []]
        if not (cursor := reply.body.get("next")):
            c.note("unresolved", s=s, r=reply.r, owner=owner, contract=contract, ids=ids)
            return


class Unanswered(Trial):
    """A claim outlasts its patience. Its sites then come back, stay down, or are replaced by a move, while every party follows it up at once."""

    async def run(self) -> None:
        c, d = self.c, self.dice
        watch = {"watch": {"every": "5s"}} if d.random() < .4 else {}
        self.truth, self.watched_too = book.closure(self.began, 55), bool(watch)
        await self.sites_fail(d.choice(FAILURES))
        await self.tell(self.truth)
        [self.contract] = await self.policies("port_brief", limit=d.choice([700, 10 ** 9]), adjuster=ADJUSTER, currency="EUR", **watch)
        then = d.choice([self.come_back, self.come_back, self.stay_down, self.move_away, self.looked_back])
        self.moved_first = then == self.looked_back
        if self.moved_first and not await self.move_into_the_dark():
            return
        q = await c.ask(c.claim("broker", self.contract, statement=True))
        if q and (q := await c.until(q, "final"))["status"] == "undetermined":
            await self.look(q)
            await then(q)
            await self.look(q)
        if watch:
            await c.write("acme", f"/v1/contracts/{self.contract}/watch", None, c.name("unwatch-"), "DELETE")

    async def sites_fail(self, how: str | None) -> None:
        await self.c.world.tell({"down": {site[7:]: how for site in self.sites}})

    async def come_back(self, q: dict) -> None:
        """An incident that the adjuster misdates could be paid again on a new claim, so then there is none."""
        misdated = not self.watched_too and self.dice.random() < .5
        await self.sites_fail(None)
        work = [self.retry(q), self.rule(q, self.began - 9 * book.DAY * misdated, appealed=not misdated and self.dice.random() < .7)]
        await asyncio.gather(*work, self.look(q) if misdated else self.ask(self.contract))

    async def stay_down(self, q: dict) -> None:
        retry, _ = await asyncio.gather(self.retry(q), self.rule(q, self.began, appealed=True, unheard=True))
        if retry and retry["status"] == "undetermined":
            await self.look(retry)
            await self.come_back(retry)

    async def move_away(self, q: dict) -> None:
        new = self.other_sites()
        await self.c.world.tell({"pages": {f"{site}/port/{self.subject}": book.page(self.subject, self.truth) for site in new}})
        moved, _ = await asyncio.gather(self.c.move(self.contract, {"params": {"sites": new}}), self.c.change(self.contract, "amendments", {"params": {"payout": 70}}))
        if moved:
            await asyncio.gather(self.retry(q, sites=new), self.rule(q, self.began, appealed=True, unheard=True))

    def other_sites(self) -> list[str]:
        return [site.replace(".example", "2.example") for site in self.sites]

    async def move_into_the_dark(self) -> bool:
        """After the loss and before the claim, the payer moves to sites that are down."""
        await self.c.world.tell({"down": {site[7:]: "503" for site in self.other_sites()}})
        await self.sites_fail(None)
        return await self.c.move(self.contract, {"params": {"sites": self.other_sites()}})

    async def looked_back(self, q: dict) -> None:
        """The network has had the old sites pay the claim, and it is followed up all the same."""
        misdated = not self.watched_too and self.dice.random() < .7
        await asyncio.gather(self.retry(q, sites=self.other_sites()), self.rule(q, self.began - 9 * book.DAY * misdated, appealed=not misdated))

    async def follow(self, app: str, key: str, args: dict, **more: object) -> dict | None:
        await asyncio.sleep(self.dice.choice([0, 0, self.dice.uniform(0, 3)]))
        q = await self.c.ask({"app": app, "contract": self.contract, "key": key, "args": args})
        if q:
            self.c.note("trial", id=q["id"], kind=self.kind, **{"sites": self.sites, **more})
        return q

    async def retry(self, q: dict, **more: object) -> dict | None:
        rivals = await asyncio.gather(*(self.follow(app, q["id"] + "/retry", {"@retry_of": q["id"]}, **more) for app in ("acme", "broker", ADJUSTER, "stranger")))
        taken = next(filter(None, rivals), None)
        return taken and await self.c.until(taken, "final")

    async def rule(self, q: dict, began: float, appealed: bool, **more: object) -> None:
        version = (await self.c.persist(lambda: self.c.state(self.contract))).body.get("version", 1)
        said = zip((ADJUSTER, ADJUSTER, "acme", "broker"), self.dice.sample([31, 55, 110, 160], 4), strict=True)

        async def say(app: str, answer: dict) -> dict | None:
            """Only a ruling with an award goes back to the edition before its question's."""
            stays = self.moved_first and not book.worth(answer, self.c.policies[self.contract]["params"])
            facts = {"sites": self.other_sites(), "unheard": True} if stays else more
            return await self.follow(app, self.c.name("ruling-"), {"@ruling_of": q["id"], "@version": version, "@answer": answer}, **facts)
        for ruling in filter(None, await asyncio.gather(*(say(app, book.closure(began, hours)) for app, hours in said))):
            if appealed:
                await self.c.probe("U2", [403, 409], ADJUSTER, "POST", f"/v1/questions/{ruling['id']}/appeals", {}, self.c.name("alien-"))
                await self.appeals(await self.c.until(ruling, "accepted"), self.dice.choice([["acme"], ["broker"]]))
            await self.c.until(ruling, "final")

    async def look(self, q: dict) -> None:
        await list_unresolved(self.c, "acme", self.contract)
        reply = await self.c.call(self.dice.choice(["acme", "broker", ADJUSTER]), "GET", f"/v1/questions/{q['id']}/follow-ups")
        if not reply.doubt:
            self.c.note("follow-ups", **reply.facts(), id=q["id"], **{name: reply.body.get(name) for name in (*KINDS, "unresolved")})


def followed(q: dict) -> str | None:
    """The question that this one, or this request, retries or rules on."""
    return q["args"].get("@retry_of") or q["args"].get("@ruling_of")


def as_sent(q: dict) -> dict:
    """A question without what the network copied into it, which `ties` judges."""
    return {**q, "args": {name: value for name, value in q["args"].items() if name in SENT}, "metadata": None} if followed(q) else q


def claim_of(q: dict) -> str:
    """The claim that this is, follows up, or repeats under an old edition."""
    return q["args"].get("@claim") or (q["key"].partition("/")[0] if q["key"].endswith("/edition-1") else q["id"])


def as_of(q: dict) -> float:
    return q["args"]["@as_of"] / 1000 if "@as_of" in q["args"] else unix(q["asked_at"])


def is_adjusted(q: dict) -> bool:
    """Whether a result rests on an adjuster's word, which `rulings` judges, and not on a count."""
    return "@ruling_of" in q["args"] and "adjusted" in q.get("note", "").split(",")


def check(judge: "Judge") -> None:
    after: dict[str, list[dict]] = defaultdict(list)
    for q in judge.results.values():
        if (old := followed(q)) and q["id"] in judge.asks:
            after[old].append(q)
    ties(judge, after)
    rulings(judge)
    payments(judge)
    lists(judge, after)


def ties(judge: "Judge", after: dict[str, list[dict]]) -> None:
    for old_id, followers in after.items():
        old = judge.results.get(old_id, {})
        if not judge.check("U1", old.get("status") == "undetermined", "it had an answer, or none yet:", old, *followers):
            continue
        for kind in KINDS:
            judge.check("U1", sum(f"@{kind}_of" in q["args"] for q in followers) <= 1, f"{old_id} took more than one {kind}:", *followers)
        first = judge.results[old["args"].get("@claim", old_id)]
        for q in followers:
            policy, is_ruling = judge.policies[q["contract"]], "@ruling_of" in q["args"]
            judge.check("U2", q["app"] in ([policy.get("adjuster")] if is_ruling else [policy["owner"], *policy["askers"]]), q["app"], "may not ask", q)
            kept = all(q.get(name) == old.get(name) for name in ("contract", "metadata")) and q["args"]["incident"] == old["args"]["incident"]
            dated = q["args"].get("@claim") == first["id"] and abs(as_of(q) - unix(first["asked_at"])) < .002
            judge.check("U3", kept and dated and q.get("ruling_of" if is_ruling else "retry_of") == old_id, q, "does not continue", old)
            rounds, sites = judge.records.get(q["id"], {}).get("rounds") or [], judge.trials.get(q["id"], {}).get("sites")
            read = {url for h in rounds for url in h["evidence"] + [gap["url"] for gap in h.get("gaps") or () if "url" in gap]}
            judge.check("U3", not sites or all(url.startswith(tuple(sites)) for url in read), q, f"read {sorted(read)}, and its sites are {sites}")
    for ask in judge.of["ask"] if judge.whole else ():
        policy, kind = judge.policies.get(ask["contract"], {}), "@retry_of" if "@retry_of" in ask["args"] else "@ruling_of"
        if (of := followed(ask)) and ask["code"] not in (0, 202, 429, 503):
            may = ask["app"] in ([policy["owner"], *policy["askers"]] if kind == "@retry_of" else [policy["adjuster"]])
            lost = any(kind in q["args"] and q["id"] != ask["id"] for q in after.get(of, ()))
            true = {403: not may, 409: lost and (may or ask["app"] == policy["adjuster"])}
            judge.check("U1" if may else "U2", true.get(ask["code"]), "refused for no good cause:", ask)


def rulings(judge: "Judge") -> None:
    for qid, q in judge.results.items():
        if "@ruling_of" not in q["args"]:
            continue
        given, [truth] = q["args"]["@answer"], [t["truth"] for t in judge.truths[judge.subject(q)]]
        if is_adjusted(q):
            judge.check("U4", all(q["answer"][name] == value for name, value in given.items()), "the adjuster said", given, q)
        if not (record := judge.records.get(qid)):
            continue
        if not record["appeals"] or judge.trials.get(qid, {}).get("unheard"):
            judge.check("U4", q["status"] == "final" and is_adjusted(q), "no report was heard against it:", q)
        elif given != truth and is_adjusted(q):
            last = record["appeals"][-1]
            judge.check("U4", judge.outwaited(q, unix(last["filed"]["time"]), unix(last["decided"]["time"])) and record["rounds"][-1]["verdict"] != "passed",
                        "it outlived an appeal, though the sites said", truth, q)


def payments(judge: "Judge") -> None:
    """Each of these policies has one loss. This bound needs no replay, and `L7` says what each result must pay."""
    on = defaultdict(list)
    for q in judge.results.values():
        if "adjuster" in judge.policies.get(q["contract"], ()) and q["status"] == "final":
            on[q["contract"]].append(q)
    for contract, results in on.items() if judge.whole else ():
        due = min(max(q["award"] for q in results), judge.policies[contract]["params"]["limit"])
        judge.check("U5", sum(q["paid"] for q in results) == due, f"{due} is due in all:", *results)


def lists(judge: "Judge", after: dict[str, list[dict]]) -> None:
    waiting = {qid: q for qid, q in judge.results.items() if q["status"] == "undetermined" and q["contract"] in judge.policies
               and (q["app"], q["args"].get("@edition")) != ("tallyhall:watch", 1)}

    def surely(qid: str, read: dict) -> list[dict]:
        return [q for q in after.get(qid, ()) if judge.reached[q["id"]][1] < read["s"]]

    def maybe(qid: str, read: dict) -> list[dict]:
        return [q for q in after.get(qid, ()) if any(ask["s"] < read["r"] for ask in judge.asks[q["id"]])]
    for read in judge.of["unresolved"] if judge.whole else ():
        may = {qid for qid, q in waiting.items() if q["owner"] == read["owner"] and read.get("contract") in (None, q["contract"]) and not surely(qid, read)}
        must, ids = {qid for qid in may if judge.reached[qid][3] < read["s"] and not maybe(qid, read)}, set(read["ids"])
        judge.check("U6", must <= ids <= may and len(ids) == len(read["ids"]), read, "lacks", sorted(must - ids)[:5], "and should not have", sorted(ids - may)[:5])
    for read in judge.of["follow-ups"] if judge.whole else ():
        least, most, shown = {q["id"] for q in surely(read["id"], read)}, maybe(read["id"], read), {read[kind] for kind in KINDS if read.get(kind)}
        true = all(any(q["id"] == read[kind] and f"@{kind}_of" in q["args"] for q in most) for kind in KINDS if read.get(kind))
        judge.check("U6", read["code"] == 200 and true and least <= shown and bool(read.get("unresolved")) != bool(shown), read, "shows", shown, "and surely has", least)


def strikes(judge: "Judge") -> dict[str, int]:
    results = judge.results.values()
    appealed = [is_adjusted(q) for q in results if "@ruling_of" in q["args"] and judge.records.get(q["id"], {}).get("appeals")]
    return {"paid retries": sum("@retry_of" in q["args"] and q["paid"] > 0 for q in results), "rulings upheld": sum(appealed), "rulings overturned": appealed.count(False)}
