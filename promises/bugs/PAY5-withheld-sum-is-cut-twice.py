#!/usr/bin/env python3
from kit.pay import DAY, HOUR, SITES, brief, example, iso, main, now, quakes, sleep


async def test(n, control):
    await n.enrol("acme")
    source = example("earthquake_cover").replace("params:\n", "params:\n  cover: {type: int, min: 0}\n", 1)
    await n.publish("acme", source + "\nlimit: params.cover\nsettle: {pay: award / 2}\n")  # The insurer bears half of each loss.
    feed, foreshock = SITES[0] + "/feed.json", now() - DAY
    params = {"feed": feed, "tiers": [{"magnitude": 6, "payout": 1000}, {"magnitude": 7, "payout": 10000}], "cover": 50000}
    await n.create("acme", "earthquake_cover", [{"id": "p", "params": params, "cover": {"from": iso(now() - 30 * DAY)}}])
    await n.post("acme", "/v1/contracts/p/amendments", {"params": {"cover": 100}})  # after the foreshock
    await sleep(4)
    await n.data({feed: quakes((foreshock, 6.2), (now() - 1, 7.2))})
    await sleep(2)
    early, strongest = {"before": iso(foreshock + HOUR)}, {}
    for args in [early, strongest] if control else [strongest, early, strongest, strongest]:
        print(brief(await n.decide("acme", "p", args)))
    paid = await n.paid("acme", "p")
    return paid != 5000, f"the incident began under a limit of 50,000, and half of its award of 10,000 is owed; it was paid {paid} in all"


main(test)
