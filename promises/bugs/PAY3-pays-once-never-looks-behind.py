#!/usr/bin/env python3
from kit.pay import Broken, DAY, SITES, example, iso, main, now, quakes


async def test(n, control):
    await n.enrol("acme")
    r = await n.call("acme", "POST", "/v1/templates", {"source": example("earthquake_cover") + ("" if control else "\npays: once\n")})
    if r.code == 422:
        return False, "the template is refused: " + r.body["detail"]
    feed, start = SITES[0] + "/feed.json", now() - 2 * DAY
    await n.data({feed: quakes((start - 8 * DAY, 7.0), (start + DAY, 6.5))})  # The stronger shock came before the cover.
    policy = {"params": {"feed": feed, "tiers": [{"magnitude": 6, "payout": 1000}]}, "cover": {"from": iso(start)}}
    await n.create("acme", "earthquake_cover", [{"id": "by-hand", **policy}])
    r = await n.call("acme", "POST", "/v1/contracts", {"template": "earthquake_cover", "id": "watched", "watch": {"every": "5s"}, **policy})
    if r.code == 422:
        return False, "the watch is refused: " + r.body["detail"]
    owed = (await n.decide("acme", "by-hand", {"from": iso(start)}))["paid"]
    if owed != 1000:
        raise Broken(f"a claim by hand was paid {owed}")
    for checks in range(1, 13):
        await n.checks("acme", "watched", 1)
        if paid := await n.paid("acme", "watched"):
            break
    claims, status = len(await n.claims("acme", "watched")), (await n.watch("acme", "watched"))["status"]
    return paid != owed, f"a claim by hand is paid {owed}; after {checks} checks the watch is {status!r}, has opened {claims} claims and paid {paid}"


main(test)
