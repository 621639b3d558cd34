"""A trial that writes down what the documents say must come of each step, beside what did."""
import asyncio

import book
from trials import Trial
from wire import Reply

REFUSED = [403, 409, 422]


class Script(Trial):
    async def must(self, promise: str, want: list[int], app: str, path: str, body: object = None, key: str = "", method: str = "", token: str = "", named: str = "") -> Reply:
        """Sends a request until it has a sure reply. If that is not one of those wanted, the trial ends, since the rest would show nothing."""
        c, method = self.c, method or ("GET" if body is None else "POST")
        key = key or c.name("step-")

        async def attempt() -> Reply:
            reply = await c.cluster.http.call(c.node(), method, path, token or c.token(app), body, key, 6)
            c.note("probe", **reply.facts(), promise=promise, want=want, named=named or None, app=app, path=f"{method} {path}")
            return reply
        if (reply := await c.persist(attempt)).code not in want:
            raise asyncio.CancelledError
        return reply

    def shown(self, promise: str, what: str, got: object, want: object) -> None:
        self.c.note("shown", promise=promise, path=f"{self.place}: {what}", got=got, want=want)

    async def scripted(self, template: str, **terms: object) -> str:
        """Makes a policy whose payments the trial states, since the general rule does not know its terms."""
        [contract] = await self.policies(template, **terms)
        self.c.note("scripted", contract=contract)
        return contract

    async def pays(self, promise: str, paid: int, contract: str, incident: str = "latest", note: str = "", app: str = "acme") -> dict:
        return await self.c.until(await self.ask(contract, incident, app, promise=promise, paid=paid, note=note), "final")

    def owes(self, promise: str, contract: str, total: int) -> None:
        self.c.owed[contract] = total
        self.c.note("owed", promise=promise, contract=contract, total=total)

    async def change(self, promise: str, contract: str, kind: str, **body: object) -> None:
        await self.must(promise, [202], "acme", f"/v1/contracts/{contract}/{kind}", body)

    async def move(self, contract: str, sites: list[str], **more: object) -> None:
        if not await self.c.move(contract, {"params": {"sites": sites}, **more}):
            raise asyncio.CancelledError

    async def newcomer(self, allowance: int = 10 ** 6) -> str:
        self.c.seeds[app := self.c.name("firm")] = self.c.hex(32)
        if not await self.c.enrol(app, allowance):
            raise asyncio.CancelledError
        return app

    async def closed(self, template: str = "port", **terms: object) -> str:
        """Makes a policy on a port that has been closed for long enough."""
        [contract] = await self.policies(template, **terms)
        await self.tell(book.closure(self.began, 55))
        return contract

    def other_sites(self) -> list[str]:
        return [site.replace(".example", "2.example") for site in self.sites]
