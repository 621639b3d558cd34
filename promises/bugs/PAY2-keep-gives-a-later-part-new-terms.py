#!/usr/bin/env python3
from kit.pay import Broken, DAY, SITES, asyncio, brief, example, iso, main, now, quakes, sleep


async def test(n, control):
    await n.enrol("acme")
    source = example("earthquake_cover").replace("params:\n", "params:\n  cover: {type: int, min: 0}\n", 1) + "\nlimit: params.cover\n"
    await n.publish("acme", source)
    old, new, foreshock = SITES[0] + "/feed.json", SITES[1] + "/feed.json", (now() - DAY, 6.2)

    def terms(unit):
        return {"tiers": [{"magnitude": 6, "payout": unit}, {"magnitude": 7, "payout": 2 * unit}], "cover": 2 * unit}

    changes = {"raised": ("amendments", {"params": terms(10000)}), "cut": ("amendments", {"params": terms(100)}), "cancelled": ("cancellations", {})}
    await n.data({old: quakes(foreshock), new: quakes(foreshock)})
    await n.create("acme", "earthquake_cover", [{"id": id, "params": {"feed": old, **terms(1000)}, "cover": {"from": iso(now() - 30 * DAY)}} for id in changes])
    first = await asyncio.gather(*(n.decide("acme", id) for id in changes))
    if [q["paid"] for q in first] != [1000] * 3:
        raise Broken(f"the foreshock was not paid: {first}")
    for id, (route, body) in changes.items():
        await n.post("acme", f"/v1/contracts/{id}/moves", {"params": {"feed": new}, "earlier": "offer" if control else "keep"})
        await n.post("acme", f"/v1/contracts/{id}/{route}", body)
    await sleep(4)
    both = quakes(foreshock, (now() - 1, 7.2))
    await n.data({old: both, new: both})
    await sleep(2)
    second = dict(zip(changes, await asyncio.gather(*(n.decide("acme", id) for id in changes))))
    for id, q in second.items():
        print(id, brief(q))
    # The new edition may judge the main shock by the first terms, or decline it and leave it to the old one. It may not pay by later terms.
    total = await n.paid("acme", "raised")
    return total > 2000, f"one incident began under a top tier and a limit of 2,000, and was paid {total} in all; its main shock had version {second['raised'].get('policy_version')}"


main(test)
