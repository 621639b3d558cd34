#!/usr/bin/env python3
from kit.pay import Broken, SITES, asyncio, example, json, main, now, quakes, sleep


async def test(n, control):
    await n.enrol("acme")
    await n.publish("acme", example("earthquake_cover"))
    feed, raised = SITES[0] + "/feed.json", {"tiers": [{"magnitude": 6, "payout": 8000}]}
    params = {"feed": feed, "tiers": [{"magnitude": 6, "payout": 5000}]}
    await n.create("acme", "earthquake_cover", [{"id": id, "params": params, "cover": {"ends": "+30d"}} for id in ("p1", "p2")])
    if not control:  # Next year's cover is booked already, at the new sum.
        await n.post("acme", "/v1/contracts/p1/renewals", {"ends": "+395d", "params": raised})
    code, out = await n.cli("acme", "contract", "amend", "--prefix", "p", json.dumps(raised))  # from now on
    print(code, out)
    if code:
        if "refused" not in out:
            raise Broken(out)
        return False, "the change is refused, as it is for that policy alone"
    await sleep(4)
    await n.data({feed: quakes((now() - 1, 6.5))})
    await sleep(2)
    paid = [q["paid"] for q in await asyncio.gather(n.decide("acme", "p1"), n.decide("acme", "p2"))]
    return paid != [8000, 8000], f"the command raised both to 8,000 from now, exited 0 and said {out!r}; a shock after that was paid {paid}"


main(test)
