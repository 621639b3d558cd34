#!/usr/bin/env python3
from kit.pay import DAY, HOUR, SITES, brief, example, iso, main, now, quakes, sleep


async def test(n, control):
    await n.enrol("acme", "shipper")
    await n.publish("acme", example("earthquake_cover") + ("" if control else "\npays: once\n"))
    feed, loss = SITES[0] + "/feed.json", (now() - HOUR, 7.2)
    await n.data({feed: quakes(loss)})
    params = {"feed": feed, "tiers": [{"magnitude": 7, "payout": 100000}]}
    await n.create("acme", "earthquake_cover", [{"id": "p", "params": params, "askers": ["shipper"], "cover": {"from": iso(now() - 30 * DAY)}}])
    r = await n.call("acme", "POST", "/v1/contracts/p/amendments", {"params": {"tiers": [{"magnitude": 2, "payout": 1}]}})  # after the loss
    if r.code in (409, 422):
        return False, "the amendment is refused: " + r.body["detail"]
    await sleep(4)
    await n.data({feed: quakes(loss, (now() - 1, 2.6))})  # a slight aftershock
    await sleep(2)
    print("payer", brief(await n.decide("acme", "p", {"from": iso(now() - 60)})))
    print("claimant", brief(await n.decide("shipper", "p")))
    paid = await n.paid("acme", "p")
    return paid < 100000, f"a shock was worth 100,000 when it began; the payer amended the policy afterward, and it was paid {paid} in all"


main(test)
