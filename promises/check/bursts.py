"""Large batches at a node that is being stopped, or that has a slow uplink."""
import asyncio
import signal

import book
from trials import Trial
from wire import now

UPLINK = 10 ** 7 / 8  # bytes a second
ALARMS = b"the data is damaged", b"state differs from the network", b"panic"


class Burst(Trial):
    async def batches(self, count: int, rows: int) -> list[list[dict]]:
        contracts = await self.policies("port_shared", book.THRESHOLDS * 10)
        await self.tell(book.closure(self.began, 12))
        return [[self.c.claim("acme", self.dice.choice(contracts)) for _ in range(rows)] for _ in range(count)]

    async def send(self, claims: list[dict], node: int) -> bool:
        """Returns whether any row is in doubt."""
        rows = [{k: v for k, v in claim.items() if k != "app"} for claim in claims]
        reply = await self.c.call("acme", "POST", "/v1/questions", {"questions": rows}, node=node, timeout=30)
        return any(facts["code"] in (0, 503) for facts in self.c.asked_all(claims, reply))

    async def stopped(self, nodes: list[int], damaged: set[int]) -> None:
        c, net, batches = self.c, self.c.cluster, await self.batches(1, 500)

        def alarms(v: int) -> int:
            return sum(net.logged([v], words) for words in ALARMS)
        before = {v: (net.processes[v], alarms(v)) for v in nodes if v not in damaged}
        sent = [c.spawn(self.send(claims, v)) for v in nodes for claims in batches * 8]
        for seconds in .001, .001, self.dice.uniform(.005, .04):  # The first two pass while the batches are written.
            await asyncio.sleep(seconds)
        await net.kill(nodes, signal.SIGTERM)
        for v, (process, earlier) in before.items():
            c.note("shown", promise="O2.stop", node=v, r=now(), path="its exit code, and its alarms of damage or panic", got=[process.poll(), alarms(v) - earlier], want=[0, 0])
        c.strike("requests cut off by a stop", sum(await asyncio.gather(*sent)))

    async def throttled(self, node: int) -> None:
        """The burst needs six seconds of the uplink. That stays slow until the node has taken a later claim, or for three minutes."""
        c, relays = self.c, self.c.cluster.relays
        batches = await self.batches(4, 500)
        for claim in (claim for claims in batches for claim in claims):
            claim["metadata"] = {"notes": c.hex(480)}
        await asyncio.gather(*(relay.tell({"uplinks": {node: UPLINK / len(relays)}}) for relay in relays))
        await asyncio.gather(*(self.send(claims, node) for claims in batches))
        s, claim, taken = now(), c.claim("broker", batches[0][0]["contract"]), None
        while not taken and now() < s + 180:
            taken, _ = await asyncio.gather(c.ask(claim, tries=1, node=node), asyncio.sleep(1))
        c.note("shown", promise="O2.uplink", node=node, s=s, r=now(), path="whether it takes a claim again", got=bool(taken), want=True)
        await asyncio.gather(*(relay.tell({"uplinks": {}}) for relay in relays))
