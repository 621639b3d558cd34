"""Reads the past of the main book all through the faults: lists, totals, audit bundles and a reinsurer's view. It also keeps replacing a webhook's secret.

Each read is of a span of time that has ended, so it has only one right reply, which features.py works out from the whole record.
"""
import asyncio
import json
import os
import urllib.parse
from collections.abc import Awaitable, Callable

from clients import Clients
from wire import Reply, iso, now, public_key

PREFIX = "policy-1"  # The reinsurer reads the policies whose ids begin so.
FILTERS: tuple[dict[str, str], ...] = (
    {}, {}, {"outcome": "awarded"}, {"outcome": "denied"}, {"outcome": "unresolved"}, {"status": "undetermined"}, {"paid": "true"}, {"template": "port_shared"},
    {"app": "broker"}, {"contract": "policy-0"}, {"template": "port", "outcome": "awarded", "app": "acme"})


def ids_in(value: object) -> set[str]:
    """Every policy that a reply names."""
    if isinstance(value, dict):
        own = {value[field] for field in ("contract", "id") if isinstance(value.get(field), str) and value[field].startswith(("policy-", "trial"))}
        return own.union(*map(ids_in, value.values()))
    return set().union(*map(ids_in, value)) if isinstance(value, list) else set()


class Auditor:
    def __init__(self, clients: Clients) -> None:
        self.c, self.dice, self.began, self.seed = clients, clients.dice, now(), clients.hex(32)

    async def prepare(self) -> None:
        await self.c.must("acme", "/v1/keys", {"public_key": public_key(self.seed), "scopes": ["read"], "limit": {"prefix": PREFIX}}, self.c.name("key-"))

    def span(self, most: float) -> dict[str, str]:
        """A span that ends no later than a result which a client has seen."""
        until = self.dice.choice([self.c.last_ended, self.dice.uniform(self.began, self.c.last_ended)])
        return {"ended_after": iso(until - self.dice.uniform(2, most)), "ended_before": iso(until)}

    def get(self, path: str, limited: bool, node: int | None = None) -> Awaitable[Reply]:
        return self.c.cluster.http.call(self.c.node() if node is None else node, "GET", path, f"th_{self.seed}_acme" if limited else self.c.token("acme"), timeout=10)

    async def pages(self, path: str, limited: bool, node: int | None) -> list[Reply]:
        """All the pages of a list or a total, or none if any is in doubt."""
        replies, cursor = [], ""
        while (reply := await self.get(path + (cursor and "&cursor=" + cursor), limited, node)).ok:
            replies.append(reply)
            if not (cursor := reply.body.get("next")):
                return replies
        self.c.note("probe", **reply.facts(), promise="N11", want=[200], path=path)
        return []

    async def count(self, node: int | None = None) -> None:
        if not self.c.last_ended:
            return
        limited = self.dice.random() < .3
        filters = self.dice.choice([f for f in FILTERS if not (limited and "contract" in f)])
        line = {"prefix": PREFIX if limited else "", "node": node}
        query = urllib.parse.urlencode(wide := {"owner": "acme", **filters, **self.span(300)})
        if replies := await self.pages("/v1/questions/totals?" + query, limited, node):
            self.c.note("counted", **line, r=now(), filters=wide, totals={k: sum(reply.body[k] for reply in replies) for k in ("count", "paid", "final", "undetermined")})
        query = urllib.parse.urlencode(narrow := {"owner": "acme", **filters, **self.span(6)})
        if replies := await self.pages("/v1/questions?limit=60&" + query, limited, node):
            self.c.note("counted", **line, r=now(), filters=narrow, ids=[q["id"] for reply in replies for q in reply.body["questions"] or []])

    async def pry(self) -> None:
        """The reinsurer looks wherever a policy could show."""
        qid, _ = self.dice.choice(self.c.recent or [("0" * 32, "")])
        for path in "contracts?limit=50", "questions?limit=50&owner=*", "questions?limit=50&status=open", "events/page?after=0&limit=100", "history?limit=100", "overview", "search?q=policy-", "search?q=" + qid, "questions/" + qid:
            if (reply := await self.get("/v1/" + path, True)).ok:
                self.c.note("pried", **reply.facts(), path=path, prefix=PREFIX, policies=sorted(ids_in(reply.body)))

    async def audit(self) -> None:
        """A bundle is written, verified, and verified again with a result left out."""
        if not self.c.last_ended:
            return
        net, span = self.c.cluster, self.span(10)
        path = os.path.join(net.directory, self.c.name("audit-") + ".jsonl")
        code, out = await self.c.command("acme", "audit", path, "--from", span["ended_after"], "--until", span["ended_before"], timeout=60)
        if code:  # 1 is a failure to get through, and -1 the timeout.
            return self.c.note("audit", r=now(), filters=span, exit=code, out=out[-300:])
        with open(path) as file:
            texts = file.readlines()
        lines = [json.loads(text) for text in texts]
        verdicts = [(await net.command("verify", path, *self.c.trust))[0]]
        if places := [i for i, line in enumerate(lines) if "result" in line]:
            del texts[self.dice.choice([places[0], places[-1], self.dice.choice(places)])]
            with open(path, "w") as file:
                file.writelines(texts)
            verdicts.append((await net.command("verify", path, *self.c.trust))[0])
        os.remove(path)
        self.c.note("audit", r=now(), filters=span, exit=0, ids=[lines[i]["result"]["id"] for i in places], total=lines[-1]["total"], verified=verdicts)

    async def turn_secret(self) -> None:
        """Gives the second webhook a new secret beside its present one, or takes the old one away."""
        c = self.c
        if len(c.in_use) == 1:
            c.secrets.append(self.dice.randbytes(32))
        c.in_use = [len(c.secrets) - 1, *c.in_use] if len(c.in_use) == 1 else c.in_use[:1]
        await c.put_webhook(1, "acme", c.in_use)

    async def keep_turning(self, running: Callable[[], bool]) -> None:
        while running():
            await asyncio.sleep(self.dice.uniform(2, 8))
            await self.turn_secret()

    async def timesheets(self) -> None:
        for v in self.c.cluster.members:
            reply = await self.c.persist(lambda: self.c.call(None, "GET", "/v1/validators/timesheet?month=" + iso(self.began)[:7], node=v), 10)
            self.c.note("timesheet", **reply.facts(), month=iso(self.began)[:7], rows=reply.body.get("validators"))

    async def dig(self, nodes: list[int], promise: str, running: Callable[[], bool]) -> int:
        """Asks some nodes again and again for old results, old totals, and old claims under their keys. Returns how often a read got 503."""
        c, s, put_off = self.c, now(), 0

        async def one(v: int) -> None:
            nonlocal put_off
            while running():
                await asyncio.sleep(.05)
                if not c.ended:
                    continue
                reply = await c.read(*self.dice.choice(list(c.ended.items())), node=v)
                put_off += reply.code == 503
                if reply.code and (luck := self.dice.random()) < .2:
                    await (self.count(v) if luck < .1 else c.ask(self.dice.choice(c.old_claims), tries=1, node=v))
        await asyncio.gather(*(one(v) for v in nodes for _ in range(3)))
        c.note("dug", promise=promise, nodes=nodes, s=s, r=now())
        return put_off
