#!/usr/bin/env python3
from kit.pay import DAY, HOUR, SITES, example, iso, main, now, quakes, sleep

SETTLE = """
state:
  losses: {type: int, initial: 0}
settle:
  pay: math.greatest(award - math.greatest(params.deductible - state.losses, 0), 0)
  state:
    losses: state.losses + award
"""  # The aggregate deductible of CONTRACTS.md.


async def test(n, control):
    await n.enrol("acme", "shipper")
    await n.publish("acme", example("earthquake_cover").replace("params:\n", "params:\n  deductible: {type: int, min: 0}\n", 1) + ("" if control else SETTLE))
    old, new = SITES[0] + "/feed.json", SITES[1] + "/feed.json"
    await n.data({feed: quakes((now() - HOUR, 7.5)) for feed in (old, new)})
    params = {"feed": old, "deductible": 1000, "tiers": [{"magnitude": 7, "payout": 10000}]}
    await n.create("acme", "earthquake_cover", [{"id": "p", "params": params, "askers": ["shipper"], "cover": {"from": iso(now() - 30 * DAY)}}])
    move = {"params": {"feed": new}, "earlier": "keep"}
    await n.post("acme", "/v1/contracts/p/moves", {**move, "propose": True})
    if (await n.get("acme", "/v1/contracts/p")).get("proposed"):
        await n.post("shipper", "/v1/contracts/p/moves", move)
    first = await n.decide("shipper", "p")
    await sleep(10)
    claims = [await n.ended("acme", q["id"]) for q in await n.claims("acme", "p")]
    missed = (await n.decide("shipper", "p", {"@edition": 1}))["paid"]
    return missed > 0, f"the claim got {first['note']}; the network asked it again {len(claims) - 1} times; a claim that names edition 1 was then paid {missed}"


main(test)
