"""An enrolled application that means harm, and has seen the others' signed requests.

Its own questions are not judged. What is judged is what becomes of everyone else's, and the replies that it gets.
"""
import asyncio
import base64
import random

import book
from wire import compact, iso, now, public_key, request_digest, signed_headers

APP = "vandal"
NO_FAILURE = [202, 400, 401, 403, 404, 409, 413, 422]  # whatever else it is told, it is never an internal error
SIGNATURE_LIFE, SAFELY_ALIVE = 540, 420


class Hostile:
    def __init__(self, clients, network, seed):
        self.c, self.network, self.dice = clients, network, random.Random(f"hostile {seed}")
        self.seen = []  # for each signed request, until when it can be sent again, and how

    async def enrol(self):
        if APP not in self.c.seeds:
            self.c.seeds[APP] = self.dice.randbytes(32).hex()
            key = base64.b64encode(bytes.fromhex(public_key(self.c.seeds[APP]))).decode()
            await self.c.must("admin", "/v1/applications", {"name": APP, "allowance": 10 ** 6, "key": key})

    @staticmethod
    def policy(name, sites):
        return {"id": name, "cover": {"from": iso(now() - 400 * book.DAY)}, "params": {"sites": sites, "place": name, "threshold": 45, "payout": 1, "limit": 1}}

    async def flood(self):
        """Claims on sites that never answer, each site with a name of its own."""
        await self.enrol()
        c, name = self.c, self.c.name("tarpit")
        policies = [self.policy(f"{name}-{i}", [f"http://{name}-{i}-{letter}.example" for letter in "abc"]) for i in range(100)]
        await c.world.tell({"down": {site[7:]: "hang" for policy in policies for site in policy["params"]["sites"]}})
        await c.write(APP, "/v1/templates/port_brief/contracts", {"contracts": policies})
        taken = 0
        for wave in range(8):
            rows = [{"contract": policy["id"], "key": c.name("flood-"), "args": {"incident": f"w{wave}"}} for policy in policies]
            taken += sum("question" in row for row in (await c.call(APP, "POST", "/v1/questions", {"questions": rows})).body.get("results", ()))
            await asyncio.sleep(1)
        return f"{taken} claims on hanging sites"

    async def costly(self):
        """Large templates, long lists of policies that fail at their last, and bodies that are too large or too deep."""
        await self.enrol()
        c, until = self.c, now() + self.dice.uniform(8, 16)

        def request():
            name, nested = c.name("heavy"), []
            for _ in range(200):
                nested = [nested]
            source = book.source("port").replace("name: port", "name: " + name)
            loops = "params.sites.all(a, params.sites.all(b, params.sites.all(c, a + b != c)))"
            return self.dice.choice([
                ("/v1/templates", {"source": source.replace("!answer.closed ||", f"!{loops} || " * self.dice.choice([1, 10, 100]) + "!answer.closed ||")}),
                ("/v1/templates", {"source": source + "# padding\n" * self.dice.choice([2000, 100000])}),
                ("/v1/templates/port/contracts", {"contracts": [self.policy(f"{name}-{i}", ["http://a.example", "http://b.example"][:500 - i]) for i in range(500)]}),
                ("/v1/contracts/policy-0/sweeps", {"args": {"incident": nested}})])

        async def nag():
            while now() < until:
                await c.probe("A32", NO_FAILURE, APP, "POST", *request(), c.name("costly-"))
                await asyncio.sleep(.3)
        await asyncio.gather(*(nag() for _ in range(4)))
        return "costly requests"

    def signed(self, claim):
        """Returns a function that sends a claim under one and the same signature."""
        c, app = self.c, claim["app"]
        digest = request_digest(c.seeds[app], 1, app, claim["key"], claim["contract"], compact(claim["args"]))
        headers = signed_headers(c.seeds[app], app, self.network, digest, now() + SIGNATURE_LIFE)

        async def send(node=None):
            reply = await c.cluster.http.call(c.node() if node is None else node, "POST", f"/v1/contracts/{claim['contract']}/questions",
                                              body={"args": claim["args"]}, key=claim["key"], timeout=6, headers=headers)
            c.asked(claim, reply.facts(), reply.body if reply.ok else None)
            return reply
        return send

    async def replay(self):
        """The broker signs two claims. One is refused, since its policy is not made yet. Once it is, both are sent again and again."""
        c, name, until = self.c, self.c.name("replayed"), now() + SAFELY_ALIVE
        sites, truth = [f"http://{name}-{letter}.example" for letter in "abc"], book.closure(now() - 20 * book.DAY, 55)
        await c.publish(name + "/latest", truth, {f"{site}/port/{name}/latest": book.page(name + "/latest", truth) for site in sites})
        early, timely = (self.signed(c.claim("broker", name)) for _ in range(2))
        refusal = await c.persist(early, 30)
        if refusal.doubt or not await c.create("acme", "port", [self.policy(name, sites)]):
            return "nothing"

        def judged(send, promise, want):
            async def attempt(node=None):
                reply = await send(node)
                c.note("probe", **reply.facts(), promise=promise, want=want, app="broker", path=f"a signed claim on {name}")
            return attempt
        again = [judged(early, "A32", [404]), judged(timely, "A33", [202])]
        self.seen += [(until, attempt) for attempt in again]
        for _ in range(40 if now() < until else 0):
            for attempt in again * 3:
                c.spawn(attempt())
            await asyncio.sleep(.2)
        return "replayed signed claims"

    def replay_all(self):
        """After each fault, a recovery included, every node gets each of them again."""
        for until, attempt in self.seen:
            for node in self.c.cluster.members if now() < until else ():
                self.c.spawn(attempt(node))
