"""Trials of the API's finer rules: keys and signatures, who may do what, lists, templates and stated sizes."""
import asyncio
import csv
import json

import book
from book import DAY
from script import REFUSED, Script
from wire import H, iso, now, public_key, sign, signed_headers


class Api(Script):
    async def key(self, app: str, *scopes: str, by: str = "") -> tuple[str, dict]:
        """Adds a key, and returns its token and the body that added it."""
        seed = self.c.hex(32)
        await self.must("Z95", [202], app, "/v1/keys", body := {"public_key": public_key(seed), "scopes": scopes}, token=by)
        return f"th_{seed}_{app}", body

    async def repeated(self) -> None:
        """A key is sent again with other spacing, in another order, behind a row that is refused, and under another token once its words are erased."""
        app, key = await self.newcomer(), self.c.name("again-")
        contract, (token, _) = await self.closed(askers=[app, "broker"]), await self.key(app, "ask")
        path, body = f"/v1/contracts/{contract}/questions", {"args": {"incident": "latest"}, "metadata": {"a": 1, "b": [2]}, "statement": "We lay at anchor."}
        qid = (await self.must("Z5", [202], app, path, body, key)).body["id"]
        await self.must("Z5", [202], app, path, json.dumps(body, indent=2).encode(), key)
        await self.must("Z5", [409], app, path, {**body, "metadata": {"b": [2], "a": 1}}, key)
        for eraser, left in ("broker", False), (app, True):
            await self.must("Z98", [202], eraser, f"/v1/questions/{qid}/erasures", {})
            [text] = (await self.must("Z98", [200], "acme", f"/v1/questions/{qid}/statements")).body["statements"]
            self.shown("Z98", f"whether {eraser} has erased the statement of {app}", text["status"] == "erased", left)
        await self.must("Z7", [409], app, path, body, key, token=token, named="text_erased")
        rows = [{"contract": one, "key": key + "b", "args": {}} for one in ("no-such-policy", contract)]
        _, second = (await self.must("Z6", [200], app, "/v1/questions", {"questions": rows})).body["results"]
        if (code := second.get("problem", {}).get("status")) not in (429, 503):
            self.shown("Z6", "a row whose key is that of a refused one", code, 409)

    async def resigned(self) -> None:
        """Of three signatures of a claim, the second is refused, since its policy is not made yet."""
        c, claim = self.c, self.c.claim("broker", self.place + "-0")
        older = c.signed(claim)
        await asyncio.sleep(.1)
        if (await c.persist(c.signed(claim), 20)).doubt:
            return
        contract = await self.closed()
        for send, want in (older, 404), (c.signed(claim), 202):
            c.note("probe", **(reply := await c.persist(send, 20)).facts(), promise="Z9", want=[want], path=f"a signed claim on {contract}")
            if reply.doubt:
                return
        reply = await c.call(None, "POST", f"/v1/contracts/{contract}/questions", {"args": {}}, c.name("false-"), headers=signed_headers(c.seeds["broker"], "broker", c.network, c.hex(32), now() + 60))
        if reply.code not in (0, 429) and reply.body.get("code") != "unavailable":
            self.shown("Z8", "a write with another's signature", [reply.code, reply.body.get("code")], [503, "unverified"])

    async def signed_reads(self) -> None:
        c, path, seed = self.c, "/v1/contracts/policy-0", self.c.seeds["acme"]
        for want, network, target, age in (200, c.network, path, 0), (401, c.network, path, 150), (401, c.network, path + "/history", 0), (401, c.hex(32), path, 0):
            time = int(now() - age)
            signature = sign(seed, H("call", bytes.fromhex(network), "acme", "GET", target, time.to_bytes(8, "big"), ""))
            reply = await c.call(None, "GET", path, headers={"Tallyhall-App": "acme", "Tallyhall-Key": public_key(seed), "Tallyhall-Time": time, "Tallyhall-Signature": signature})
            c.note("probe", **reply.facts(), promise="Z99", want=[want], path=f"a read that was signed for {target} on {network[:8]}, {age} s before")

    async def parties(self) -> None:
        """An appellant uses both appeals of the claimant's side, and the holder still has its own."""
        c, holder = self.c, self.c.new_holder()
        contract = await self.closed("port_long", askers=[], appellants=["broker"], holder=holder[7:])
        await self.must("Z14", [403], "broker", f"/v1/contracts/{contract}/questions", {"args": {}})
        q = await c.until(await self.ask(contract, app="acme"), "accepted")
        for app in "broker", "broker", holder:
            if await c.appeal(q, app, key=(key := c.name("appeal-"))):
                await c.probe("Z13", [409], app, "POST", f"/v1/questions/{q['id']}/appeals", {"reason": "Another reason."}, key)
            q = await c.until(q, "heard")

    async def allowance(self) -> None:
        """An application that may lose one appeal an hour makes three at once, and wins them. `R14` sees any 429."""
        app = await self.newcomer(allowance=1)
        contracts = await self.policies("port_long", (45.0625,) * 3, askers=[app])
        await self.tell(book.closure(self.began, 31))
        claims = [await self.c.until(q, "accepted") for q in await asyncio.gather(*(self.ask(contract, app=app) for contract in contracts))]
        await self.tell(book.closure(self.began, 55))
        await asyncio.gather(*(self.c.appeal(q, app) for q in claims))

    async def queued(self) -> None:
        """In order of submission, a holder's payer has one question open, which its sites keep so."""
        c, hosts = self.c, [site[7:] for site in self.sites]
        contract = await self.closed("port_queue", holder=c.new_holder()[7:])
        await c.world.tell({"down": dict.fromkeys(hosts, "503")})
        try:
            q = await self.ask(contract, app="acme")
            await self.must("Z63", [409], "acme", f"/v1/questions/{q['id']}/export", named="not_ended")
            reply = await c.probe("Z41", [429], "acme", "POST", f"/v1/contracts/{contract}/questions", {"args": {}}, c.name("second-"))
            if reply.code not in (0, 503):
                self.shown("Z41", "the owner's second question", reply.code, 429)
        finally:
            await c.world.tell({"down": dict.fromkeys(hosts)})

    async def keys(self) -> None:
        app = await self.newcomer()
        maker, made = await self.key(app, "read", "manage")
        (reader, read), (manager, _) = await self.key(app, "read", by=maker), await self.key(app, "manage")
        await self.must("Z95", [202], app, "/v1/keys/" + made["public_key"], method="DELETE")
        await self.must("Z94", REFUSED, app, "/v1/keys", made)
        await self.must("Z95", [200], app, "/v1/account", token=reader)
        await self.must("Z95", [202, 401], app, "/v1/keys/" + read["public_key"], method="DELETE", token=reader)  # A second copy finds it revoked.
        await self.must("Z95", [401], app, "/v1/contracts", token=reader)
        await self.must("Z95", REFUSED, app, "/v1/keys/" + public_key(self.c.seeds[app]), method="DELETE")
        await self.must("Z96", [403], "admin", "/v1/contracts/policy-0")
        await self.must("Z96", [403], app, "/v1/contracts", {**self.bare_policy("port"), "public": True}, token=manager)

    def bare_policy(self, template: str) -> dict:
        return {"id": self.c.name("bare-"), "template": template, "params": {"sites": self.sites, "place": self.place, "threshold": 45, "payout": 1, "limit": 1}}

    async def lists(self) -> None:
        c, contract, outsider = self.c, await self.closed(), await self.newcomer()
        first, second = [await c.until(await self.ask(contract), "accepted") for _ in range(2)]
        path, cut = f"/v1/questions?contract={contract}&", second["asked_at"]

        async def total(promise: str, app: str, query: str) -> int:
            page = (await self.must(promise, [200], app, "/v1/questions/totals?" + query)).body
            return page["count"] + (await total(promise, app, f"{query.partition('&cursor')[0]}&cursor={page['next']}") if page.get("next") else 0)
        self.shown("Z2", "the total of two claims that were acknowledged", await total("Z2", "acme", "contract=" + contract), 2)
        rows = list(csv.DictReader((await self.must("Z51", [200], "acme", path + "format=csv")).raw.decode("utf-8-sig").splitlines()))
        self.shown("Z51", "the claims in its CSV", sorted({row["id"] for row in rows}), sorted([first["id"], second["id"]]))
        if first["asked_at"] != cut:
            self.shown("Z52", "the claims before the second, and from it on", [await total("Z52", "acme", f"contract={contract}&asked_{side}={cut}") for side in ("before", "after")], [1, 1])
        for limit, want in (1000, 200), (1001, 422):
            await self.must("Z52", [want], "acme", f"{path}limit={limit}")
        found = (await self.must("Z97", [200], outsider, "/v1/search?q=" + contract)).body
        overview = (await self.must("Z97", [200], outsider, "/v1/overview")).body
        self.shown("Z97", "what a stranger's search and overview show", [part for part in (found["contracts"], found["questions"], *map(overview.get, ("latest", "oldest", "disputes"))) if part], [])
        self.shown("Z97", "a stranger's total", await total("Z97", outsider, "owner=acme&asked_after=" + iso(now() - 600)), 0)

    async def versions(self) -> None:
        app = await self.newcomer()
        source = book.source("port").replace("name: port", "name: " + self.place)
        for publisher, text, want in (app, "", [202]), (app, "version: 2\n", [202]), ("broker", "version: 3\n", REFUSED), (app, "about: Another.\n", REFUSED):
            await self.must("Z32", want, publisher, "/v1/templates", {"source": source + text})
        await self.must("Z32", [202], app, "/v1/contracts", policy := self.bare_policy(self.place))
        path = "/v1/contracts/" + policy["id"]
        self.shown("Z32", "the version that a bare name gives", (await self.must("Z32", [200], app, path)).body["template"], self.place)
        await self.must("Z37", [202], app, f"/v1/templates/{self.place}@2/retirement", method="POST")
        await self.must("Z37", REFUSED, app, "/v1/contracts", self.bare_policy(self.place + "@2"))
        await self.must("Z37", REFUSED, app, path + "/moves", {"template": self.place + "@2"})
        for every, want in ("4s", [422]), ("169h", [422]), ("7d", [202]):
            await self.must("Z49", want, app, path + "/watch", {"every": every})
        await self.must("Z49", [202], app, path + "/watch", method="DELETE")
        for i, (key, most) in enumerate((("appeal_window: 4s", 90 * DAY), ("patience: 1800s", 30 * DAY), ("max_age: 0s", 3600))):
            for over, want in (1, [422]), (0, [202]):
                text = source.replace(self.place, f"{self.place}-{i}-{over}").replace(key, f"{key.split()[0]} {most + over}s")
                await self.must("Z130", want, app, "/v1/templates", {"source": text})

    async def sizes(self) -> None:
        """Each limit itself is taken, and one more is refused."""
        [contract] = await self.policies("news")
        links = [f"{self.sites[0]}/news/{i}/port".ljust(512, "s") for i in range(2, 11)]
        await self.report(truth := book.closure(self.began, 55), then := now() - 3 * DAY)
        await self.c.world.tell({"pages": dict.fromkeys(links, book.page(self.subject, truth, then))})

        def ask(over: int, key: str = "", **body: object) -> asyncio.Future:
            return self.c.spawn(self.must("Z129", [400, 413, 422] if over else [202], "broker", f"/v1/contracts/{contract}/questions", {"args": {}, **body}, key))
        for over in 0, 1:
            ask(over, self.place.ljust(128 + over, "k"))
            ask(over, statement="é" * (2048 + over))
            ask(over, metadata={"a": "m" * (1024 + over - len('{"a":""}'))})
            ask(over, links=links[:8 + over])
        ask(1, links=[links[0] + "s"])


KINDS = {trial.__name__: trial for trial in (Api.repeated, Api.resigned, Api.signed_reads, Api.parties, Api.allowance, Api.queued, Api.keys, Api.lists, Api.versions, Api.sizes)}
