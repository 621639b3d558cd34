#!/usr/bin/env python3
from kit.pay import Broken, HOUR, SITES, example, iso, main, now, quakes, sleep


async def test(n, control):
    await n.enrol("acme")
    await n.publish("acme", example("earthquake_cover"))
    feed, before = SITES[0] + "/feed.json", (now() - HOUR, 7.0)  # The stronger shock came before the policy.
    await n.data({feed: quakes(before)})
    # 15 s stand for a waiting period of some days.
    policy = {"params": {"feed": feed, "tiers": [{"magnitude": 6, "payout": 1000}]}, "cover": {"waiting": "15s"}}
    watch = {"every": "5s"}
    await n.create("acme", "earthquake_cover", [{"id": "by-hand", **policy}, {"id": "watched", "watch": watch, **policy}])
    await sleep(20)
    await n.data({feed: quakes(before, (now() - 1, 6.5))})
    await sleep(2)
    if control:  # An amendment that changes nothing has the policy held against the finding again.
        await n.post("acme", "/v1/contracts/watched/amendments", {"params": {"tiers": policy["params"]["tiers"]}})
    owed = (await n.decide("acme", "by-hand", {"from": iso(now() - 60)}))["paid"]
    if owed != 1000:
        raise Broken(f"a claim by hand was paid {owed}")
    for checks in range(1, 11):
        await n.checks("acme", "watched", 1)
        if paid := await n.paid("acme", "watched"):
            break
    claims, status = len(await n.claims("acme", "watched")), (await n.watch("acme", "watched"))["status"]
    return paid != owed, f"a claim by hand is paid {owed}; after {checks} checks the watch is {status!r}, has opened {claims} claims and paid {paid}"


main(test)
