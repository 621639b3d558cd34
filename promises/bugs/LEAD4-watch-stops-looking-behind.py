#!/usr/bin/env python3
import sys

try:
    from kit.pay import Broken, DAY, SITES, example, iso, main, now, quakes, sleep
except Exception as error:
    print("HARNESS FAILED:", error)
    sys.exit(2)

# A 7.0 came just before the cover. Its aftershock is paid. Then a new event comes. In the control the 7.0 was too early to be one event with the first shock.


async def test(n, control):
    await n.enrol("acme")
    await n.publish("acme", example("earthquake_cover"))
    feed, start = SITES[0] + "/month.json", now() - 12 * DAY
    shocks = [(start - (9 if control else 1) * DAY, 7.0), (start + DAY, 6.2)]
    await n.data({feed: quakes(*shocks)})
    policy = {"params": {"feed": feed, "tiers": [{"magnitude": 6, "payout": 1000}]}, "cover": {"from": iso(start)}}
    await n.create("acme", "earthquake_cover", [{"id": "by-hand", **policy}, {"id": "watched", "watch": {"every": "5s"}, **policy}])
    await n.decide("acme", "by-hand", {"from": iso(start)})
    while not await n.paid("acme", "watched"):
        await sleep(0.5)
    await n.data({feed: quakes(*shocks, (now() - 60, 6.8))})
    await sleep(6)
    await n.decide("acme", "by-hand", {"from": iso(start + 1)})
    if (owed := await n.paid("acme", "by-hand")) != 2000:
        raise Broken(f"claims by hand were paid {owed}")
    for checks in range(1, 23):
        await n.checks("acme", "watched", 1)
        if (paid := await n.paid("acme", "watched")) == owed:
            break
    claims, status = len(await n.claims("acme", "watched")), (await n.watch("acme", "watched"))["status"]
    return paid != owed, f"claims by hand are paid {owed} for two events; after {checks} more checks the watch is {status!r}, has opened {claims} claims and paid {paid}"


main(test)
