#!/usr/bin/env python3
from kit.pay import Broken, DAY, HOUR, SITES, asyncio, example, iso, main, now, quakes, sleep


async def test(n, control):
    await n.enrol("acme")
    # A minute stands for a window of two weeks, and 25 s for the week that a shock stays in its feed.
    await n.publish("acme", example("earthquake_cover") + f"\nappeal_window: {'5s' if control else '60s'}\n")
    feed, foreshock = SITES[0] + "/feed.json", (now() - HOUR, 6.2)
    await n.data({feed: quakes(foreshock)})
    policy = {"params": {"feed": feed, "tiers": [{"magnitude": 6, "payout": 1000}, {"magnitude": 7, "payout": 50000}]}, "cover": {"from": iso(now() - 30 * DAY)}}
    await n.create("acme", "earthquake_cover", [{"id": "watched", "watch": {"every": "5s"}, **policy}, {"id": "by-hand", **policy}])
    while not any(q["award"] for q in await n.claims("acme", "watched")):
        await sleep(1)
    await n.post("acme", "/v1/contracts/by-hand/questions", {"args": {}})
    await asyncio.gather(*(n.post("acme", f"/v1/contracts/{id}/amendments", {"ends": "+2s"}) for id in ("watched", "by-hand")))
    await sleep(6)  # The cover has ended.
    await n.data({feed: quakes(foreshock, (now() - 1, 7.2))})
    asked = await n.post("acme", "/v1/contracts/by-hand/questions", {"args": {}})
    await n.checks("acme", "watched", 5)
    if (await n.watch("acme", "watched"))["finding"]["magnitude"] != 7.2:
        raise Broken("the watch did not find the main shock")
    await n.data({feed: quakes((now() - 1, 2.6))})  # Both have left the feed.
    await n.ended("acme", asked["id"])
    await n.checks("acme", "watched", 3)
    claims = [await n.ended("acme", q["id"]) for q in await n.claims("acme", "watched")]
    owed, paid = await n.paid("acme", "by-hand"), sum(q["paid"] for q in claims)
    if owed != 50000:
        raise Broken(f"the claims by hand were paid {owed}")
    return paid != owed, f"claims by hand are paid {owed}; the watch found the main shock in 5 checks, opened {len(claims)} claims in all, and paid {paid}"


main(test)
