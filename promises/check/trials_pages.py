"""Trials of pages that are missing for a while, feeds that roll over, and corrections that must be remembered."""
import asyncio

import book
from book import DAY
from script import Script
from wire import now


class Pages(Script):
    failures: tuple[str, ...] = ("404",)
    lasts = 45, 55  # past the half minute for which a page that nobody has read is waited for

    def five_sites(self) -> tuple[dict, dict[str, dict]]:
        """Two report a closure that would pay, and three a shorter one, which is the truth."""
        self.sites += self.other_sites()[:2]
        truth = book.closure(self.began, 31)
        return truth, dict(zip(self.sites, [book.closure(self.began, 55)] * 2 + [truth] * 3, strict=True))

    async def refused_before(self) -> None:
        """A claim is refused, and made again while the sites that refuted it are missing."""
        truth, said = self.five_sites()
        [contract] = await self.policies("port_trial")
        await self.tell_apart(truth, "latest", said)
        await self.c.until(await self.ask(contract), "final")
        await self.outage(None, [f"{site}/port/{self.subject}" for site in self.sites[2:]], lambda: self.ask(contract, promise="P8.missing", paid=0), False)

    async def rolled(self, appealed: bool, pinned: bool = False) -> None:
        """The majority's reports have left their feeds, which hold only the last hours, and perhaps one old entry. Later they list everything."""
        c, (truth, said), then = self.c, self.five_sites(), now() - 3 * DAY
        [contract], whole = await self.policies("news"), {}
        for site, report in said.items():
            whole.update({(url := site + "/news/1/port"): book.page(self.subject, report, then), site + "/feed.xml": book.feed(site, [(url, then)])})
        times = [now() - 300 * DAY] * pinned + [now() - 600 * i for i in range(1, 21)]
        rolled = whole | {site + "/feed.xml": book.feed(site, [], times) for site in self.sites[2:]}
        if appealed:
            await c.publish(self.subject, book.TOO_EARLY, {site + "/feed.xml": book.feed(site, [], [now() - i * DAY for i in range(30)]) for site in self.sites})
            q = await c.until(await self.ask(contract, promise="Z125", paid=0), "accepted")
        rolling = c.spawn(c.publish(self.subject, truth, rolled, whole, pause=25))
        await asyncio.sleep(.5)
        await c.world.tell({})
        await (self.appeals(q, ["broker"], [site + "/news/1/port" for site in self.sites[:2]]) if appealed else self.ask(contract, promise="Z125", paid=0))
        await rolling

    async def uncited(self, down: bool) -> None:
        """Nothing is reported, so the answer cites nothing. Then the sites report, and it is appealed."""
        [contract] = await self.policies("port_trial")
        await self.c.publish(self.subject, book.TOO_EARLY, {})
        q = await self.c.until(await self.ask(contract), "accepted")
        await self.tell(book.closure(self.began, 55))
        self.failures, self.lasts = Script.failures, Script.lasts
        await (self.outage(q, [site[7:] for site in self.sites], lambda: self.appeals(q, ["broker"]), False) if down else self.appeals(q, ["broker"]))

    async def remembered(self) -> None:
        """An appeal wins by links to corrections that are in no feed. Then the claim is made again."""
        [contract], links = await self.policies("news"), [site + "/news/2/port" for site in self.sites]
        await self.report(book.closure(self.began, 55), now() - 3 * DAY)
        q = await self.c.until(await self.ask(contract, where="link"), "accepted")
        await self.c.publish(self.subject, truth := book.closure(self.began, 31), dict.fromkeys(links, book.page(self.subject, truth, now() - DAY)))
        if await self.c.appeal(q, "acme", links):
            await self.c.until(q, "final")
            await self.pays("J1", 0, contract)

    async def late(self) -> None:
        """A correction comes near the end of a long window."""
        q = await self.c.until(await self.ask(await self.closed("port_long")), "accepted")
        q = await self.c.until(q, "final", self.dice.uniform(24, 34))
        await self.tell(book.closure(self.began, 31))
        await self.appeals(q, ["acme"])


KINDS = {
    "correction, all pages missing": lambda t: t.corrected(3),
    "link article missing": lambda t: t.news("link", True),
    "cited article missing": lambda t: t.news("cited", True),
    "refused before": Pages.refused_before,
    "rolled feeds": lambda t: t.rolled(False),
    "rolled feeds with an old entry": lambda t: t.rolled(False, pinned=True),
    "rolled feeds in an appeal": lambda t: t.rolled(True),
    "uncited": lambda t: t.uncited(False),
    "uncited, all sites down": lambda t: t.uncited(True),
    "remembered": Pages.remembered,
    "late appeal": Pages.late,
}
