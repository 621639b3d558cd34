#!/usr/bin/env python3
from kit.pay import Broken, DAY, SITES, brief, example, iso, main, now, quakes, sleep


async def test(n, control):
    await n.enrol("acme", "shipper")
    await n.publish("acme", example("earthquake_cover").replace("params:\n", "params:\n  cover: {type: int, min: 0}\n", 1) + "\nlimit: params.cover\n")
    true, own, spring, renewed = SITES[0] + "/feed.json", SITES[1] + "/feed.json", (now() - 200 * DAY, 7.0), now() + 6
    await n.data({true: quakes(spring)})
    params = {"feed": true, "tiers": [{"magnitude": 7, "payout": 50000}], "cover": 50000}
    await n.create("acme", "earthquake_cover", [{"id": "p", "params": params, "askers": ["shipper"], "cover": {"from": iso(now() - 365 * DAY), "until": iso(renewed)}}])
    await n.post("acme", "/v1/contracts/p/renewals", {"ends": "+365d"})
    if (await n.decide("shipper", "p"))["paid"] != 50000:
        raise Broken("the first year's limit was not used up")
    await sleep(max(renewed + 5 - now(), 0))
    await n.data({true: quakes((now() - 1, 7.5)), own: quakes((renewed - DAY, 7.5))})  # The payer's own feed puts the new loss in the old year.
    await sleep(2)
    r = await n.call("acme", "POST", "/v1/contracts/p/moves", {"params": {"feed": own}})
    if r.code in (409, 422):
        return False, "the move is refused: " + r.body["detail"]
    if not control:
        print("payer", brief(await n.decide("acme", "p")))
    for _ in range(2):
        print("claimant", brief(last := await n.decide("shipper", "p", {"@edition": 1})))
    paid = await n.paid("acme", "p") - 50000
    left = (await n.get("acme", "/v1/contracts/p"))["cover_left"]
    return paid != 50000, f"a loss in the renewed year was worth 50,000, and was paid {paid}; a claim under edition 1 is {last.get('note')}, with {left} of cover left"


main(test)
