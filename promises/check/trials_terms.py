"""Trials of a policy's terms: how it pays, moves, renewals, changes by a filter, watches and sweeps."""
import asyncio

import book
from book import DAY
from script import REFUSED, Script
from wire import ENDED, iso, now, question_id, unix

LAG = 4  # seconds after a change by which an incident surely begins under it


class Terms(Script):
    async def later_part(self, payout: int, total: int, keep: bool = False) -> None:
        """A loss is paid 500, the payout is changed, and then a greater part begins. That has the better of the first part's terms and its own."""
        contract, new = await self.scripted("port_parts", limit=1000, askers=[]), self.other_sites()
        await self.tell(book.closure(now() - 60, 55), "first")
        await self.pays("Z17", 500, contract, "first")
        if keep:
            await self.move(contract, new, earlier="keep")
        await self.change("Z17", contract, "amendments", params={"payout": payout, "limit": 2 * payout})
        await asyncio.sleep(LAG)
        await self.tell_apart(main := book.closure(now() - 1, 110), "main", dict.fromkeys(self.sites + new, main))
        await (self.ask(contract, "main", "acme") if keep else self.pays("Z17", total - 500, contract, "main", "earlier_terms" if payout < 500 else ""))
        self.owes("Z34" if keep else "Z17", contract, total)

    async def due_again(self) -> None:
        """A lowered limit cuts a payment, and the incident then turns out to have begun before that."""
        contract, before = await self.scripted("port_parts", limit=1000, askers=[]), now() - 60
        await self.change("Z18", contract, "amendments", params={"limit": 200})
        await asyncio.sleep(LAG)
        for began, paid in (now() - 1, 200), (before, 300), (before, 0):
            await self.tell(book.closure(began, 55))
            await self.pays("Z18", paid, contract)

    async def neighbours(self, *claims: tuple[str, int, int, int]) -> None:
        """Each claim has a name, the hour at which its closure begins, how many that lasts, and what is due. Two losses within 72 hours are never both paid."""
        contract = await self.scripted("port")
        for name, hour, hours, paid in claims:
            await self.tell(book.closure(self.began + 3600 * hour, hours), name)
            await self.pays("Z19", paid, contract, name)

    async def offered(self) -> None:
        """Only offered sites report a first part within the cover. A finding counts under any edition, so a greater part after its end is covered too."""
        contract, new = await self.scripted("port", cover={"from": iso(now() - 400 * DAY), "until": iso(self.began + DAY)}), self.other_sites()
        await self.tell_apart(book.OPEN, "first", dict.fromkeys(self.sites, book.OPEN), "@1")
        await self.tell_apart(first := book.closure(self.began, 55), "first", dict.fromkeys(new, first))
        await self.tell_apart(main := book.closure(self.began + 2 * DAY, 110), "main", dict.fromkeys(self.sites + new, main))
        await self.move(contract, new)
        await self.pays("Z35", 500, contract, "first")
        await self.pays("Z35", 500, contract, "main")

    async def sponsored(self) -> None:
        """A holder asks through a sponsor, which gains no say on the policy."""
        c, holder, sponsor = self.c, self.c.new_holder(), await self.newcomer()
        contract, token = await self.closed(askers=[], holder=holder[7:]), f"{c.token(holder)}_{sponsor}"
        path, claim = "/v1/contracts/" + contract, {"args": {"incident": "latest"}}
        await self.must("Z42", [202], sponsor, "/v1/keys", {"public_key": holder[7:], "scopes": ["ask"]})
        await self.must("Z42", REFUSED, holder, path + "/questions", {**claim, "statement": "We lay at anchor."}, token=token)
        qid = (await self.must("Z42", [202], holder, path + "/questions", claim, token=token)).body["id"]
        self.owes("Z42", contract, 500)
        for reader in holder, sponsor:
            await self.must("Z42", [200], reader, "/v1/questions/" + qid)
        for target, body in ("", None), ("/questions", claim), ("/cancellations", {}):
            await self.must("Z42", REFUSED, sponsor, path + target, body)

    async def kept(self) -> None:
        """Only the new sites report an old closure. A move with `keep` does not cover it, and nor does an ordinary move after that."""
        contract, new, closure = await self.scripted("port", askers=[]), self.other_sites(), book.closure(self.began, 55)
        await self.tell_apart(book.OPEN, "latest", dict.fromkeys(self.sites, book.OPEN), "@1")
        await self.tell_apart(closure, "latest", dict.fromkeys(new, closure))
        await self.move(contract, new, earlier="keep")
        await self.pays("Z34", 0, contract)
        await self.move(contract, new[:2])
        await self.pays("Z34", 0, contract)
        self.owes("Z34", contract, 0)

    async def moved_away(self) -> None:
        """The old sites must be asked while their report is there, and not a long window later."""
        [contract], new, closure = await self.policies("port_long"), self.other_sites(), book.closure(self.began, 55)
        await self.tell_apart(closure, "latest", dict.fromkeys(self.sites, closure), "@1")
        await self.tell_apart(book.OPEN, "latest", dict.fromkeys(new, book.OPEN))
        await self.move(contract, new)
        self.c.note("prompt", promise="L14.prompt", id=(await self.ask(contract))["id"])
        self.owes("L14", contract, 500)

    async def watched_parts(self) -> None:
        """The cover ends while a watch's claim is in a long window, and the incident's greater part follows."""
        c = self.c
        await self.tell(book.closure(now() - 60, 55))
        contract = await self.scripted("port_long", askers=[], watch={"every": "5s"})
        while not (claims := await c.listing(contract, f"contracts/{contract}/questions")):
            if now() > c.give_up:
                return
            await asyncio.sleep(1)
        q = await c.until(claims[0], "accepted")
        await self.change("Z48", contract, "cancellations")
        await asyncio.sleep(LAG)
        await self.tell(book.closure(now() - 1, 110))
        self.owes("Z43", contract, 1000)
        while q["status"] not in ENDED and now() < c.give_up:
            finding = (await c.state(contract)).body.get("watch", {}).get("finding", {})
            q = await c.until(q, "final", 1)
            if book.worth(finding, c.policies[contract]["params"]) == 1000 and "appealable_until" in q and unix(q["appealable_until"]) > now() + 10:
                return c.note("prompt", promise="Z45", id=q["id"])

    async def watched_closely(self) -> None:
        """The cover has been cancelled. A report on an earlier closure is then corrected across the threshold, by less than the tolerance."""
        await self.c.publish(self.subject, book.TOO_EARLY, {})
        contract = await self.scripted("port", askers=[], watch={"every": "5s"})
        await self.change("Z48", contract, "cancellations")
        for side in -1, 1:
            await self.tell(book.closure(self.began, 45.0625 + side * book.STRADDLE))
            await asyncio.sleep(20 * (side < 0))
        self.owes("Z44", contract, 500)

    async def watched_late(self) -> None:
        await self.c.publish(self.subject, book.TOO_EARLY, {})
        contract = await self.scripted("port", cover={"from": iso(now() - 400 * DAY), "until": iso(now() - 10 * DAY)}, watch={"every": "5s"})
        await asyncio.sleep(self.dice.uniform(2, 15))
        await self.tell(book.closure(self.began, 55))
        self.owes("Z48", contract, 500)

    async def paying(self, promise: str, template: str, then: tuple[int, int]) -> None:
        contract = await self.scripted(template)
        await self.tell(book.closure(self.began, 55))
        await self.tell(book.closure(self.began, 110), "longer")
        for incident, paid in zip(("latest", "latest", "longer"), (500, *then), strict=True):
            await self.pays(promise, paid, contract, incident)

    async def early(self) -> None:
        """One claim comes before any report, and one before its closure. Neither bars a later one. Every answer is audited."""
        [contract] = await self.policies("port_audited")
        await self.pays("Z11", 0, contract)
        # No past event is later than its page, so these sites are unclear.
        await self.tell_apart(book.CONFLICT, "coming", dict.fromkeys(self.sites, book.closure(now() + 5 * DAY, 55)))
        await self.pays("Z20", 0, contract, "coming")
        await self.tell(book.closure(self.began, 55))
        await self.pays("Z11", 500, contract)

    async def lapsed(self) -> None:
        """A policy is renewed after a gap."""
        contract = await self.scripted("port", cover={"from": iso(now() - 400 * DAY), "until": iso(now() - 25 * DAY), "waiting": "20d"})
        await self.change("Z29", contract, "renewals", until=iso(now() + 300 * DAY))
        await asyncio.sleep(LAG)
        for name, days, paid in ("gap", 15, 0), ("waiting", 0, 0), ("before", 35, 500):
            await self.tell(book.closure(now() - 1 - days * DAY, 55), name)
            await self.pays("Z29", paid, contract, name)

    async def booked(self) -> None:
        """A renewal is booked, the policy is cancelled, and it is renewed again."""
        contract = await self.scripted("port_live", askers=[], cover={"from": iso(now() - 400 * DAY), "until": iso(now() + 30 * DAY)})
        await self.change("Z30", contract, "renewals", until=iso(now() + 395 * DAY), params={"payout": 900})
        await self.change("Z30", contract, "cancellations")
        await asyncio.sleep(LAG)
        await self.tell(book.closure(now() - 1, 55), "cancelled")
        await asyncio.sleep(LAG)
        await self.change("Z30", contract, "renewals", until=iso(now() + 60 * DAY))
        await asyncio.sleep(LAG)
        await self.tell(book.closure(now() - 1, 55), "renewed")
        await self.tell(book.closure(self.began, 55))
        for name, paid in ("cancelled", 0), ("renewed", 500), ("latest", 500):
            await self.pays("Z30", paid, contract, name)

    async def proposed(self) -> None:
        """A move that replaces the past waits for each claimant."""
        other = await self.newcomer()
        [contract], move = await self.policies("port", askers=["broker", other]), {"params": {"sites": self.other_sites()}, "earlier": "replace"}
        path = "/v1/contracts/" + contract
        for template in "port_once", "port_parts":
            await self.must("Z33", REFUSED, "acme", path + "/moves", {"template": template, "propose": True})
        for app in "acme", "broker", other:
            await self.must("Z36", [202], app, path + "/moves", {**move, "propose": True} if app == "acme" else move)
            sites = (await self.must("Z36", [200], "acme", path)).body["params"]["sites"]
            self.shown("Z36", f"its sites once {app} has sent the move", sites, self.other_sites() if app == other else self.sites)

    async def planned(self, app: str, change: dict) -> dict[str, list[str]]:
        """What a dry run says would be changed, or refused."""
        plan: dict[str, list[str]] = {"changed": [], "refused": []}
        cursor = ""
        while True:
            page = (await self.must("Z40", [200], app, "/v1/changes/checks" + (cursor and "?cursor=" + cursor), change)).body
            plan["changed"] += page["changed"] or []
            plan["refused"] += [refusal["id"] for refusal in page["refused"] or []]
            if not (cursor := page.get("next")):
                return plan

    async def filtered(self) -> None:
        """Of five policies with one prefix, the third has another threshold, the fourth a renewal that is booked, and the fifth another owner."""
        cover = {"from": iso(now() - 400 * DAY), "until": iso(now() + 30 * DAY)}
        ids = await self.policies("port", (45, 45, 70, 45), askers=[], cover=cover) + await self.policies("port", (45,), "thrift", first=4, cover=cover)
        await self.change("Z29", ids[3], "renewals", until=iso(now() + 395 * DAY), params={"payout": 800})
        await self.must("Z29", REFUSED, "acme", f"/v1/contracts/{ids[3]}/amendments", {"params": {"payout": 600}})
        amend = {"filter": {"prefix": self.place + "-", "template": "port", "params": {"threshold": 45}}, "amend": {"params": {"payout": 800}}}

        async def versions(promise: str, after: str, want: list[int]) -> None:
            replies = [await self.must(promise, [200], self.c.policies[one]["owner"], "/v1/contracts/" + one) for one in ids]
            self.shown(promise, "the versions after " + after, [reply.body["version"] for reply in replies], want)
        self.shown("Z38", "the dry run", await self.planned("acme", amend), {"changed": ids[:2], "refused": ids[3:4]})
        await versions("Z40", "a dry run", [1, 1, 1, 2, 1])
        await self.must("Z39", REFUSED, "acme", "/v1/changes", {**amend, "contracts": ids[:3]})
        await versions("Z39", "a refusal", [1, 1, 1, 2, 1])
        for part in ids[:1], ids[:2]:
            await self.must("Z39", [202], "acme", "/v1/changes", {**amend, "contracts": part})
        await versions("Z39", "a second run", [2, 2, 1, 2, 1])
        self.c.note("scripted", contract=ids[0])
        await self.change("Z30", ids[0], "cancellations")
        renew = {"filter": {"prefix": self.place + "-"}, "renew": {"until": iso(now() + 500 * DAY)}}
        self.shown("Z30", "whether a renewal by filter revives a cancelled policy", ids[0] in (await self.planned("acme", renew))["changed"], False)

    async def swept_again(self) -> None:
        """A sweep joins a claim's hearing, and its questions are sent again by hand. One of its keys is taken, and two covers have ended."""
        c, key = self.c, self.c.name("sweep-")
        contracts = await self.policies("port_swept", book.THRESHOLDS)
        for i, days in enumerate((10, 40), 3):
            contracts += await self.policies("port_swept", first=i, cover={"from": iso(now() - 400 * DAY), "until": iso(now() - days * DAY)})
        await self.tell(book.closure(self.began, 55))
        await c.world.tell({"down": {site[7:]: "slow" for site in self.sites}})
        if not (q := await c.ask(c.claim("acme", contracts[1], key=f"{key}/{contracts[0]}"))):
            return
        await asyncio.sleep(.7)
        if not (await c.write("acme", f"/v1/contracts/{contracts[0]}/sweeps", {"args": {"incident": "latest"}}, key, op="sweep", contracts=contracts[1:4], renamed=contracts[0])).ok:
            return
        await asyncio.sleep(.7)
        for contract in contracts[1:3]:
            if (await c.read(question_id("acme", f"{key}/{contract}"), "acme")).ok:
                await c.ask(c.claim("acme", contract, key=f"{key}/{contract}"), tries=2)
        while not (sweep := (await self.must("Z50", [200], "acme", "/v1/sweeps/" + key)).body)["done"]:
            await asyncio.sleep(1)
        self.shown("Z50", "the questions of a sweep that is done", sweep["asked"], 4)
        for contract, total in zip(contracts, (1000, 500, 0, 500, 0), strict=True):
            self.owes("Z50", contract, total)
        await c.until(q, "final")


KINDS = {
    "later part, after a cut": lambda t: t.later_part(50, 1000),
    "later part, after a raise": lambda t: t.later_part(5000, 10000),
    "later part, after keep": lambda t: t.later_part(50, 1000, keep=True),
    "due again": Terms.due_again,
    "between two incidents": lambda t: t.neighbours(("lesser", 0, 55, 500), ("greater", 100, 110, 1000), ("between", 50, 110, 0)),
    "carried out of an incident": lambda t: t.neighbours(("first", 0, 55, 500), ("edge", 71, 110, 500), ("edge", 80, 110, 500), ("edge", 90, 110, 0)),
    "a chain, from its middle": lambda t: t.neighbours(("middle", 60, 55, 500), ("last", 120, 55, 0), ("first", 0, 55, 500)),
    "offered": Terms.offered,
    "sponsored": Terms.sponsored,
    "kept": Terms.kept,
    "moved away": Terms.moved_away,
    "watched in parts": Terms.watched_parts,
    "watched closely": Terms.watched_closely,
    "watched after its cover": Terms.watched_late,
    "pays once": lambda t: t.paying("Z21", "port_once", (0, 0)),
    "pays every time": lambda t: t.paying("Z22", "port_always", (500, 1000)),
    "early": Terms.early,
    "lapsed": Terms.lapsed,
    "booked": Terms.booked,
    "proposed": Terms.proposed,
    "filtered": Terms.filtered,
    "swept again": Terms.swept_again,
}
