"""An enrolled application that means harm, and has seen the others' signed requests.

What is judged is what becomes of everyone else's questions, the replies that it gets, and how its own claims end.
"""
import asyncio
import random

import book
from clients import SAFELY_ALIVE, SIGNATURE_LIFE
from wire import Reply, compact, iso, now, request_digest, signed_bundle

APP = "vandal"


class Hostile:
    def __init__(self, clients, network, seed):
        self.c, self.network, self.dice = clients, network, random.Random(f"hostile {seed}")
        self.seen = []  # for each signed request, since when and until when it can be sent again, and how
        self.bundles = []  # the same for each batch that has one signature
        self.hanging = []  # the claims of its floods that were acknowledged

    async def enrol(self):
        if APP not in self.c.seeds:
            self.c.seeds[APP] = self.dice.randbytes(32).hex()
            await self.c.enrol(APP)

    @staticmethod
    def policy(name, sites):
        return {"id": name, "cover": {"from": iso(now() - 400 * book.DAY)}, "params": {"sites": sites, "place": name, "threshold": 45, "payout": 1, "limit": 1}}

    async def flood(self):
        """Claims on sites that never answer, each site with a name of its own."""
        await self.enrol()
        c, name = self.c, self.c.name("tarpit")
        policies = [self.policy(f"{name}-{i}", [f"http://{name}-{i}-{letter}.example" for letter in "abc"]) for i in range(100)]
        await c.world.tell({"down": {site[7:]: "hang" for policy in policies for site in policy["params"]["sites"]}})
        if not (await c.must(APP, "/v1/templates/port_brief/contracts", {"contracts": policies})).ok:
            return "nothing"
        before = len(self.hanging)
        for wave in range(8):
            rows = [{"contract": policy["id"], "key": c.name("flood-"), "args": {"incident": f"w{wave}"}} for policy in policies]
            reply = await c.probe("A32", [200], APP, "POST", "/v1/questions", {"questions": rows})
            for row in reply.body.get("results", ()):
                if "question" in row:
                    self.hanging.append(row["question"]["id"])
                else:  # It may be told to wait, and nothing else.
                    c.note("probe", **{**reply.facts(), "code": row["problem"]["status"]}, promise="A32", want=[202], app=APP, path="a row of a flood")
            await asyncio.sleep(1)
        return f"{len(self.hanging) - before} claims on hanging sites"

    async def aftermath(self):
        """Once all has drained, reads how the floods' claims ended. They struck only if validators went to their sites."""
        c, turns = self.c, asyncio.Semaphore(16)

        async def read(qid):
            async with turns:
                reply = await c.persist(lambda: c.call(APP, "GET", "/v1/questions/" + qid), 5)
            c.note("hanging", **reply.facts(), id=qid, **{k: reply.body.get(k) for k in ("status", "cause") if reply.ok})
            return not reply.doubt
        if (ended := sum(await asyncio.gather(*map(read, self.hanging)))) and (await c.world.tell({}))["tarred"]:
            c.strike("hanging claims", ended)

    async def costly(self):
        """Large templates, long lists of policies that fail at their last, and bodies that are too large or too deep."""
        await self.enrol()
        nested: list
        c, until, nested, answered = self.c, now() + self.dice.uniform(8, 16), [], set()
        for _ in range(200):
            nested = [nested]
        loops, sites = "!params.sites.all(a, params.sites.all(b, params.sites.all(c, a + b != c))) || ", ["http://a.example", "http://b.example"]

        def requests(name):
            """Each with the one code that it may get."""
            source = book.source("port").replace("name: port", "name: " + name)
            return {
                "loops": (422, "/v1/templates", {"source": source.replace("!answer.closed ||", loops * self.dice.choice([1, 10, 100]) + "!answer.closed ||")}),
                "large": (202, "/v1/templates", {"source": source + "# padding\n" * 2000}),
                "too large": (413, "/v1/templates", {"source": source + "# padding\n" * 100000}),
                "list": (422, "/v1/templates/port/contracts", {"contracts": [self.policy(f"{name}-{i}", sites[:500 - i]) for i in range(500)]}),
                "deep": (403, "/v1/contracts/policy-0/sweeps", {"args": {"incident": nested}})}

        async def nag():
            while now() < until:
                kind, (want, path, body) = self.dice.choice(list(requests(name := c.name("heavy")).items()))
                if not (await c.probe("A32", [want], APP, "POST", path, body, c.name("costly-"))).doubt:
                    answered.add(kind)
                if kind == "list":  # All or none are made.
                    await c.probe("A4", [404], APP, "GET", f"/v1/contracts/{name}-0")
                await asyncio.sleep(.3)
        await asyncio.gather(*(nag() for _ in range(4)))
        c.strike("costly requests", int(answered == set(requests("heavy"))))
        return f"costly requests, with sure replies to {sorted(answered)}"

    def digest(self, claim: dict) -> str:
        return request_digest(self.c.seeds[claim["app"]], 1, claim["app"], claim["key"], claim["contract"], compact(claim["args"]))

    async def closed_port(self, name: str) -> dict:
        """Publishes a closure, and returns a policy on it that is yet to be made."""
        sites, truth = [f"http://{name}-{letter}.example" for letter in "abc"], book.closure(now() - 20 * book.DAY, 55)
        await self.c.publish(name + "/latest", truth, {f"{site}/port/{name}/latest": book.page(name + "/latest", truth) for site in sites})
        return self.policy(name, sites)

    async def bundle(self) -> None:
        """The broker signs five claims at once. The first is refused, since its policy is not made yet.
        Once it is, parts of the batch are sent again and again, each beside a claim that was never signed."""
        c, name, until = self.c, self.c.name("bundled"), now() + SAFELY_ALIVE
        policy = await self.closed_port(name)
        unsigned, early, *timely = (c.claim("broker", name) for _ in range(6))
        bundle = signed_bundle(c.seeds["broker"], self.network, [self.digest(claim) for claim in (early, *timely)], now() + SIGNATURE_LIFE)
        wants, sure = {unsigned["key"]: 503, early["key"]: 404}, set()

        async def send(claims: list[dict], node: int | None = None) -> Reply:
            rows = [{k: v for k, v in claim.items() if k != "app"} for claim in claims]
            reply = await c.cluster.http.call(c.node() if node is None else node, "POST", "/v1/questions",
                                              body={"questions": rows, "bundle": bundle}, headers={"Tallyhall-App": "broker"})
            for claim, facts in zip(claims, c.asked_all(claims, reply), strict=True):
                want = wants.get(claim["key"], 202)
                c.note("probe", **facts, promise="A44", want=[want], app="broker", path=f"{claim['key']} with a bundle")
                if facts["code"] not in (0, 429, 503) or (want, facts.get("problem")) == (503, "unverified"):
                    sure.add(want)
            return reply

        async def attempt(node: int | None = None) -> Reply:
            part = [unsigned, early, *c.dice.sample(timely, c.dice.randint(1, len(timely)))]
            return await send(c.dice.sample(part, len(part)), node)

        while not sure and now() < min(until, c.give_up):
            await send([early])
            await asyncio.sleep(.5)
        if not sure or not await c.create("acme", "port", [policy]):
            return
        self.bundles.append((now(), until, attempt))
        await asyncio.gather(*(attempt(node) for node in c.cluster.members if now() < until))
        c.strike("bundles", int(sure == {202, 404, 503}))

    async def replay(self):
        """The broker signs two claims. One is refused, since its policy is not made yet. Once it is, both are sent again and again."""
        c, name, until = self.c, self.c.name("replayed"), now() + SAFELY_ALIVE
        policy = await self.closed_port(name)
        c.spawn(self.bundle())

        def judged(promise, want):
            send = c.signed(c.claim("broker", name))

            async def attempt(node=None):
                reply = await send(node)
                c.note("probe", **reply.facts(), promise=promise, want=want, app="broker", path=f"a signed claim on {name}")
                return reply
            return attempt
        early, timely = judged("A32", [404]), judged("A33", [202])
        if (await c.persist(early, 30)).doubt or not await c.create("acme", "port", [policy]):
            return "nothing"
        if all(reply.doubt for reply in await asyncio.gather(*(c.persist(timely, 30) for _ in range(3)))):  # Its first copies race each other.
            return "nothing"
        self.seen += [(now(), until, attempt) for attempt in (early, timely)]
        sent = []
        for _ in range(40 if now() < until else 0):
            sent += [c.spawn(attempt()) for attempt in (early, timely) * 3]
            await asyncio.sleep(.2)
        sure = [not reply.doubt for reply in await asyncio.gather(*sent)]
        c.strike("replays", pairs := min(sum(sure[::2]), sum(sure[1::2])))
        return f"replayed a refused and a taken claim, {pairs} times each"

    def replay_all(self, signed_before):
        """After each fault, every node gets each of them again. Returns the tasks, which say whether they had a sure reply."""
        async def again(attempt, node):
            return not (await self.c.persist(lambda: attempt(node), 5)).doubt

        def spawn(signed: list) -> list:
            return [self.c.spawn(again(attempt, node)) for since, until, attempt in signed if since < signed_before and now() < until for node in self.c.cluster.members]
        spawn(self.bundles)  # A batch's code does not say whether its rows had sure replies.
        return spawn(self.seen)
