#!/usr/bin/env python3
from kit.pay import Broken, DAY, HOUR, SITES, asyncio, book, brief, example, iso, main, now


async def test(n, control):
    await n.enrol("acme")
    # The award of flight_delay, on port_closure. Dividing by 1 changes no sum, but leaves the expression to CEL.
    award = "params.tiers.map(tier, answer.hours >= tier.hours, tier.payout).last().orValue(0)" + " / 1" * control
    source = example("port_closure").replace("answer.closed && answer.hours > params.threshold_hours ? params.payout : 0", award)
    source = "\n".join(line for line in source.splitlines() if not line.startswith(("  threshold_hours:", "  payout:")))
    closure = {"closed": True, "began": iso(int(now()) // HOUR * HOUR - 5 * DAY + 600), "hours": "more than 24"}
    await n.tell({"pages": {f"{site}/port/kessa/latest": book.page("kessa/latest", closure) for site in SITES}})

    async def claim(name, most, tiers):
        field = "  tiers: {type: list, %sof: {type: object, fields: {hours: number, payout: int}}}\n" % most
        await n.publish("acme", source.replace("name: port_closure", "name: " + name).replace("params:\n", "params:\n" + field, 1))
        params = {"sites": SITES[:3], "place": "kessa", "cover": 20000, "tiers": [{"hours": 24 * i, "payout": 1000 * i} for i in range(1, tiers + 1)]}
        await n.create("acme", name, [{"id": name, "params": params, "cover": {"from": iso(now() - 30 * DAY)}}])
        q = await n.decide("acme", name)
        print(name, brief(q))
        if q["answer"].get("hours") != {"over": 24}:
            raise Broken("the answer is not the bound")
        return q["paid"], q.get("note")

    seen = await asyncio.gather(claim("eight-tiers", "", 8), claim("four-tiers", "max: 32, ", 4))
    return any(paid != 1000 for paid, _ in seen), f'"more than 24 hours" is worth at least 1,000; with 8 tiers, and with 4, it got {seen}'


main(test)
