#!/usr/bin/env python3
from kit.pay import Broken, DAY, HOUR, SITES, asyncio, example, iso, main, now, quakes, sleep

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
    await n.publish("acme", example("earthquake_cover").replace("params:\n", "params:\n  deductible: {type: int, min: 0}\n", 1) + SETTLE)
    feed, spring, loss = SITES[0] + "/feed.json", (now() - 200 * DAY, 7.0), (now() - HOUR, 7.5)
    await n.data({feed: quakes(spring, loss)})
    policy = {"params": {"feed": feed, "deductible": 40000, "tiers": [{"magnitude": 7, "payout": 100000}]}, "askers": ["shipper"], "cover": {"from": iso(now() - 365 * DAY)}}
    # One policy is renewed on the same terms. The other's payer has seen the loss, and chooses terms that award much and pay nothing.
    renewals = {"plain": {}, "hostile": {"params": {"deductible": 10**9, "tiers": [{"magnitude": 2, "payout": 100000}]}}}
    await n.create("acme", "earthquake_cover", [{"id": id, **policy} for id in renewals])

    async def renew(id):
        if (await n.decide("shipper", id, {"before": iso(spring[0] + DAY)}))["paid"] != 60000:
            raise Broken("the first year's deductible was not used up")
        await n.post("acme", f"/v1/contracts/{id}/amendments", {"ends": "+2s"})
        return (await n.call("acme", "POST", f"/v1/contracts/{id}/renewals", {"ends": "+365d", **renewals[id]})).code

    print("renewals", await asyncio.gather(*map(renew, renewals)))
    await sleep(7)
    t = int(now())
    await n.data({feed: quakes(spring, loss, (t - 3, 7.1), (t - 1, 2.6))})
    await sleep(1)

    async def claim(id, app, since):
        steps = [(app, {"from": iso(since)}), ("shipper", {})]
        qs = [await n.decide(who, id, args) for who, args in (steps[::-1] if control else steps * 2)]
        print(id, [(q["award"], q["paid"], q["note"], q["policy_version"]) for q in qs])
        return sum(q["paid"] for q in qs)

    paid = await asyncio.gather(claim("plain", "shipper", t - 3), claim("hostile", "acme", t - 1))
    return min(paid) < 100000, f"a loss was owed 100,000 when it began; it was paid {paid[0]} across a plain renewal, and {paid[1]} across a hostile one"


main(test)
