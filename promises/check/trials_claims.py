"""Trials of one sum for each policy, vague reports, retries, rulings, one-off questions and imported books.

Each has a payer of its own, since the general rules of judge.py know neither its terms nor its answers. features.py judges what it writes down.
"""
import asyncio
import csv
import datetime
import os

import book
from book import DAY
from script import REFUSED, Script
from wire import ENDED, Reply, iso, now, public_key, question_id, unix

CLAIM = {"args": {"incident": "latest"}}
BOOK_ROWS, CURRENCIES = 120, ("EUR", "USD", "")


class Claims(Script):
    payer = ""

    def saw(self, promise: str, qid: str, reply: Reply) -> None:
        self.c.note("sight", **reply.facts(), promise=promise, id=qid, question={k: v for k, v in reply.body.items() if k != "receipt"} if reply.ok else None)

    async def policy(self, promise: str, template: str = "port", limit: int = 10 ** 9, **terms: object) -> str:
        self.payer = self.payer or await self.newcomer()
        policy = {"id": (contract := self.c.name(self.place + "-")), "cover": {"from": iso(now() - 400 * DAY)}, "askers": ["broker"], **terms,
                  "params": {"sites": self.sites, "place": self.place, "threshold": 45.0625, "payout": 500, "limit": limit}}
        await self.must(promise, [202], self.payer, f"/v1/templates/{template}/contracts", {"contracts": [policy]})
        return contract

    async def post(self, promise: str, app: str, path: str, body: dict, key: str = "") -> dict:
        """Asks at two nodes at once."""
        key = key or self.c.name("step-")
        for reply in await asyncio.gather(*(self.must(promise, [202], app, path, body, key) for _ in range(2))):
            self.saw(promise, question_id(app, key), reply)
        self.c.apart[reply.body["id"]] = promise, self.payer
        return reply.body

    async def follow(self, promise: str, q: dict, wait: str = "final") -> dict:
        while now() < self.c.give_up:
            self.saw(promise, q["id"], reply := await self.c.call(self.payer, "GET", f"/v1/questions/{q['id']}?wait={wait}&timeout=4s"))
            if not reply.ok:
                await asyncio.sleep(self.dice.uniform(.1, .6))
            elif reply.body["status"] in (wait, *ENDED):
                return reply.body
        raise asyncio.CancelledError

    async def ends(self, promise: str, q: dict, note: str = "", without: str = "", **want: object) -> dict:
        """Writes down how a question must end, and waits for that."""
        self.c.note("expected", promise=promise, id=q["id"], want={"status": "final", **want}, note=note or None, without=without or None)
        return await self.follow(promise, q)

    async def claim(self, promise: str, contract: str, app: str = "broker", incident: str = "latest") -> dict:
        return await self.post(promise, app, f"/v1/contracts/{contract}/questions", {"args": {"incident": incident}})

    def in_all(self, promise: str, contract: str, total: int) -> None:
        self.c.sums[contract] = promise, self.payer
        self.c.note("sum", promise=promise, contract=contract, total=total)

    async def queued(self, promise: str, app: str, queue: str, q: dict, want: bool) -> None:
        listed = (await self.must(promise, [200], app, f"/v1/questions?{queue}=true&contract={q['contract']}")).body["questions"] or []
        self.shown(promise, f"whether {q['id']} is in the list {queue} of {app}", q["id"] in [one["id"] for one in listed], want)

    async def retry(self, app: str, q: dict) -> list[dict]:
        rows = (await self.must("N5", [200], app, f"/v1/questions/{q['id']}/retry")).body["questions"]
        self.shown("N5", "the key of a retry", rows[-1]["key"], q["id"] + "/retry")
        return [await self.post("N5", app, f"/v1/contracts/{row['contract']}/questions", {"args": row["args"]}, row["key"]) for row in rows]

    async def one_sum(self) -> None:
        """Losses, and lesser reports of the same losses, are claimed in any order, and many at once. The policy has a deductible, a share and a limit."""
        limit, hours = self.dice.choice([900, 1700, 10 ** 6]), [self.dice.choice([31, 55, 110]) for _ in range(5)]
        contract = await self.policy("N1", "port_excess", limit)
        stories: dict[str, dict] = {}
        for i, lasted in enumerate(hours):
            began = self.began - 10 * i * DAY
            stories |= {f"loss{i}": book.closure(began, lasted), f"early{i}": book.closure(began + DAY, min(lasted, 55))}
        await asyncio.gather(*(self.tell(story, name) for name, story in stories.items()))

        async def claim(name: str) -> None:
            await asyncio.sleep(self.dice.choice([0, self.dice.uniform(0, 12)]))
            award = book.worth(stories[name], {"payout": 500, "threshold": 45.0625})
            await self.ends("N1", await self.claim("N1", contract, self.dice.choice([self.payer, "broker"]), name), award=award, outcome="awarded" if award else "denied")
        await asyncio.gather(*map(claim, stories))
        shares = sum(book.worth(stories[f"loss{i}"], {"payout": 500, "threshold": 45.0625}) * book.SHARE // 100 for i in range(5))
        self.in_all("N1", contract, min(limit, max(shares - book.DEDUCTIBLE * book.SHARE // 100, 0)))

    async def vague(self, words: str, paid: int, outcome: str, note: str = "", covered_from_the_15th: bool = False) -> None:
        """The sites are vague about a closure on the 20th of a month. They later say that it lasted 110 hours, and both sides retry at once."""
        month = datetime.datetime.fromtimestamp(now() - 80 * DAY, datetime.timezone.utc)
        began = unix(month.strftime("%Y-%m-20T09:17:00Z"))
        contract = await self.policy("N3", cover={"from": iso(began - (5 if covered_from_the_15th else 300) * DAY)})
        await self.tell(book.vaguely(words.format(began=iso(began), month=month.strftime("%B %Y"))))
        q = await self.ends("N3", await self.claim("N3", contract), note, paid=paid, outcome=outcome)
        await self.queued("N5", "broker", "to_retry", q, outcome == "unresolved")
        if outcome != "unresolved":
            return self.in_all("N3", contract, paid)
        await self.tell(book.closure(began, 110))
        for retries in await asyncio.gather(self.retry(self.payer, q), self.retry("broker", q)):
            await self.ends("N5", retries[-1], award=1000, outcome="awarded")
        await self.queued("N5", "broker", "to_retry", q, False)
        self.in_all("N5", contract, 1000)

    async def retried_after_a_move(self) -> None:
        """The sites are vague, so the payer offers others. Both sets then report the closure, and it is paid once."""
        contract, new = await self.policy("N5"), self.other_sites()
        await self.tell(book.vaguely(f"from {iso(self.began)} for more than 50 hours"))
        q = await self.ends("N3", await self.claim("N3", contract), "at_least", paid=500, outcome="unresolved")
        await self.must("N5", [202], self.payer, f"/v1/contracts/{contract}/moves", {"params": {"sites": new}})
        await self.tell_apart(closure := book.closure(self.began, 110), "latest", dict.fromkeys(self.sites + new, closure))
        retries = await self.retry("broker", q)
        self.shown("N5", "the keys of a retry after an offer", [one["key"] for one in retries], [q["id"] + "/retry/edition-1", q["id"] + "/retry"])
        await asyncio.gather(*(self.ends("N5", one, award=1000) for one in retries))
        self.in_all("N5", contract, 1000)

    async def unresolved_with_adjuster(self, template: str, offered: str = "") -> tuple[dict, str, dict]:
        """Returns an unresolved claim, its adjuster, and the body of a ruling that the port closed for 55 hours."""
        adjuster = await self.newcomer()
        contract = await self.policy("N6", template, adjuster=adjuster)
        if offered:
            await self.must("N6", [202], self.payer, f"/v1/contracts/{contract}/moves", {"template": offered})
        await self.tell(book.vaguely(f"from {iso(self.began)} for more than 30 hours"))
        q = await self.ends("N3", await self.claim("N3", contract), "across_threshold", paid=0, outcome="unresolved")
        await self.queued("N6", adjuster, "to_rule", q, True)
        return q, adjuster, {"args": {**q["args"], "@ruling": {"claim": q["id"], "asked_at": q["asked_at"], "answer": book.closure(self.began, 55)}}}

    async def ruled(self, hours: int) -> None:
        """Only the adjuster can rule, and only once. The sites then give a figure, and the claim is made again while the ruling is still open."""
        q, adjuster, body = await self.unresolved_with_adjuster("port")
        path = f"/v1/contracts/{q['contract']}/questions"
        for app, sent in (self.payer, body), ("broker", body), (adjuster, CLAIM):
            await self.must("N6", REFUSED, app, path, sent)
        await self.tell(book.closure(self.began, hours))
        ruling = await self.post("N6", adjuster, path, body)
        again = await self.claim("N6", q["contract"])
        await self.must("N6", REFUSED, adjuster, path, body)
        await self.ends("N6", ruling, "adjusted", award=500, paid=500)
        await self.ends("N6", again, without="adjusted", paid=500 * (hours > 100))
        await self.queued("N6", adjuster, "to_rule", q, False)
        self.in_all("N6", q["contract"], 500 + 500 * (hours > 100))

    async def ruled_after_an_offer(self) -> None:
        """The payer has offered an edition that pays half. A ruling on an earlier loss gets the old edition's sum."""
        q, adjuster, body = await self.unresolved_with_adjuster("port", offered="port_mean")
        await self.ends("N6", await self.post("N6", adjuster, f"/v1/contracts/{q['contract']}/questions", body), "adjusted", paid=500, outcome="awarded")
        self.in_all("N6", q["contract"], 500)

    async def ruling_appealed(self, refuted: bool) -> None:
        """The payer appeals a ruling. The sites now rule its award out, or are as vague as before."""
        q, adjuster, body = await self.unresolved_with_adjuster("port_slow")
        if refuted:
            await self.tell(book.closure(self.began, 31))
        ruling = await self.follow("N6", await self.post("N6", adjuster, f"/v1/contracts/{q['contract']}/questions", body), "accepted")
        falls = (await self.must("N6", [202, 409], self.payer, f"/v1/questions/{ruling['id']}/appeals", {"reason": "It was shorter."})).ok and refuted
        await (self.ends("N6", ruling, without="adjusted", paid=0) if falls else self.ends("N6", ruling, "adjusted", paid=500))
        self.in_all("N6", q["contract"], 0 if falls else 500)

    async def one_off(self) -> None:
        """The sites say yes, no or nothing. Only the asker may read the answer, and its key takes no other question."""
        self.payer, key, hours = await self.newcomer(), self.c.name("one-off-"), self.dice.choice([31, 55, 55, None])
        if hours:
            await self.tell(book.closure(self.began, hours))
        body = {"question": book.ONE_OFF, "sources": [f"{site}/port/{self.subject}" for site in self.sites], "answer": "bool", "patience": "30m" if hours else "30s"}
        q = await self.post("N4", self.payer, "/v1/one-offs", body, key)
        await self.must("N4", [409], self.payer, "/v1/one-offs", {**body, "quorum": 3}, key)
        await self.must("N4", [403], "stranger", "/v1/questions/" + q["id"])
        if hours:
            await self.ends("N4", q, paid=0, answer={"value": hours > 48}, outcome="awarded" if hours > 48 else "denied")
        else:  # A fault can outlast so short a patience, and the question is then undetermined.
            self.shown("N4", "the outcome when the sites are silent", (await self.follow("N4", q))["outcome"], "unresolved")

    async def limited_by_template(self) -> None:
        """A token reads the policies that are now on one template, and so loses a policy that moves to another."""
        inside, outside = await self.policy("N8", "port_trial", askers=[]), await self.policy("N8", askers=[])
        await self.must("N8", [202], self.payer, "/v1/keys", {"public_key": public_key(seed := self.c.hex(32)), "scopes": ["read"], "limit": {"template": "port_trial"}})
        await self.tell(book.closure(self.began, 55))
        claims = {contract: await self.follow("N8", await self.claim("N8", contract, self.payer)) for contract in (inside, outside)}

        async def reads(contract: str, code: int) -> None:
            qid = claims[contract]["id"]
            for path in f"contracts/{contract}", f"contracts/{contract}/history", f"questions/{qid}", f"questions/{qid}/record", f"questions/{qid}/export":
                await self.must("N8", [code], self.payer, "/v1/" + path, token=f"th_{seed}_{self.payer}")
        await reads(inside, 200)
        await reads(outside, 403)
        for path in f"questions/{claims[inside]['id']}/statements", "keys", "account/spending", "watches":
            await self.must("N8", [403], self.payer, "/v1/" + path, token=f"th_{seed}_{self.payer}")
        await self.must("N8", [403], self.payer, f"/v1/contracts/{inside}/questions", CLAIM, token=f"th_{seed}_{self.payer}")
        await self.must("N8", [202], self.payer, f"/v1/contracts/{inside}/moves", {"template": "port"})
        await reads(inside, 403)

    async def run_import(self, rows: list[dict], *flags: str, sure: tuple[int, ...] = (0,)) -> None:
        """Runs `contract import`, which is killed twice at random. It then runs until it ends with one of some codes, or is refused."""
        with open(path := os.path.join(self.c.cluster.directory, self.c.name("book-") + ".csv"), "w", newline="") as file:
            csv.writer(file).writerows([rows[0], *(row.values() for row in rows)])
        for tried in range(40):
            code, out = await self.c.command(self.payer, "contract", "import", "port", path, *flags, timeout=self.dice.uniform(.05, 1.5) if tried < 2 else 60)
            if tried >= 2 and code in (*sure, 0, 2, 4, 5) or now() > self.c.give_up:
                break
            await asyncio.sleep(min(tried, 5))
        os.remove(path)
        self.shown("N7", f"whether an import ended with one of {sure}. It gave {code}: {out[-300:]}", code in sure, True)

    async def held(self, after: str, want: dict) -> None:
        policies = (await self.must("N7", [200], self.payer, "/v1/contracts?limit=1000")).body["contracts"] or []
        got = {p["id"]: [p["version"], p["params"]["payout"], p.get("currency", "")] for p in policies}
        self.shown("N7", f"the policies that are not as their rows say after {after}", {k: got.get(k) for k in sorted(got.keys() | want.keys()) if got.get(k) != want.get(k)}, {})

    async def imported(self) -> None:
        """A book with a bad row, the mended book, and then a file that amends every other policy. Totals keep its currencies apart."""
        self.payer = await self.newcomer()
        rows: list[dict] = [{"id": f"{self.place}/{i}", "cover_from": iso(now() - 400 * DAY), "sites": " ".join(self.sites), "place": self.place, "threshold": 45.0625,
                             "payout": 100 + i, "limit": 9000, "currency": CURRENCIES[i % 3]} for i in range(BOOK_ROWS)]
        await self.run_import([*rows[:-1], {**rows[-1], "payout": -1}], sure=(1, 2, 4))
        await self.held("a bad row", {})
        await self.run_import(rows)
        await self.held("an import", {row["id"]: [1, row["payout"], row["currency"]] for row in rows})
        await self.run_import([{"id": row["id"], "payout": row["payout"] + i % 2} for i, row in enumerate(rows)], "--update")
        await self.held("an update", {row["id"]: [1 + i % 2, row["payout"] + i % 2, row["currency"]] for i, row in enumerate(rows)})
        await self.tell(book.closure(self.began, 55))
        for row in rows[:3]:  # The loss began before the amendment.
            await self.ends("N7", await self.claim("N7", row["id"].replace("/", "%2F"), self.payer), paid=row["payout"])
        totals = (await self.must("N7", [200], self.payer, "/v1/questions/totals")).body
        self.shown("N7", "the totals by currency", [totals["paid"], {code: sums["paid"] for code, sums in totals.get("currencies", {}).items()}], [102, {"EUR": 100, "USD": 101}])

    async def last_look(self) -> None:
        """Reads every question of these trials at every node, with any that the network has added on their policies."""
        c, turns = self.c, asyncio.Semaphore(32)

        async def listed(contract: str, promise: str, payer: str) -> None:
            async with turns:
                reply = await c.persist(lambda: c.call(payer, "GET", f"/v1/contracts/{contract}/questions"), 10)
            c.apart |= {q["id"]: (promise, payer) for q in reply.body.get("questions") or [] if q["id"] not in c.apart}

        async def read(qid: str, promise: str, payer: str, v: int) -> None:
            async with turns:
                self.saw(promise, qid, await c.persist(lambda: c.call(payer, "GET", "/v1/questions/" + qid, node=v), 10))
        await asyncio.gather(*(listed(contract, *rest) for contract, rest in c.sums.items()))
        await asyncio.gather(*(read(qid, promise, payer, v) for qid, (promise, payer) in c.apart.items() for v in c.cluster.members))


KINDS = {
    "one sum": Claims.one_sum,
    "a bound that pays": lambda t: t.vague("from {began} for more than 50 hours", 500, "unresolved", "at_least"),
    "a bound across the threshold": lambda t: t.vague("from {began} for more than 30 hours", 0, "unresolved", "across_threshold"),
    "a month within the cover": lambda t: t.vague("in {month} for 55 hours", 500, "awarded"),
    "a month in which cover began": lambda t: t.vague("in {month} for 55 hours", 0, "unresolved", "beginning_in_doubt", True),
    "undated, and long": lambda t: t.vague("at some time for 55 hours", 0, "unresolved"),
    "undated, and short": lambda t: t.vague("at some time for 31 hours", 0, "denied"),
    "retried after a move": Claims.retried_after_a_move,
    "ruled, and then reported": lambda t: t.ruled(55),
    "ruled, and then reported as longer": lambda t: t.ruled(110),
    "ruled after an offer": Claims.ruled_after_an_offer,
    "a ruling is refuted": lambda t: t.ruling_appealed(True),
    "a ruling is upheld": lambda t: t.ruling_appealed(False),
    "one-off": Claims.one_off,
    "one-off again": Claims.one_off,
    "limited by template": Claims.limited_by_template,
    "imported": Claims.imported,
}
