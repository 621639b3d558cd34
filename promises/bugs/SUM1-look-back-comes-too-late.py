#!/usr/bin/env python3
from kit.pay import DAY, HOUR, SITES, brief, example, iso, main, now, quakes, sleep


async def test(n, control):
    await n.enrol("acme", "shipper")
    # 30 s stand for a window of two weeks, and 15 s for the week that a shock stays in its feed.
    await n.publish("acme", example("earthquake_cover") + "\nappeal_window: 30s\n")
    old, new = SITES[0] + "/feed.json", SITES[1] + "/feed.json"
    await n.data({old: quakes((now() - HOUR, 7.2)), new: quakes((now() - HOUR, 2.6))})
    params = {"feed": old, "tiers": [{"magnitude": 7, "payout": 50000}]}
    await n.create("acme", "earthquake_cover", [{"id": "p", "params": params, "askers": ["shipper"], "cover": {"from": iso(now() - 30 * DAY)}}])
    if not control:  # after the loss
        r = await n.call("acme", "POST", "/v1/contracts/p/moves", {"params": {"feed": new}})
        if r.code in (409, 422):
            return False, "the move is refused: " + r.body["detail"]
    claim = await n.post("shipper", "/v1/contracts/p/questions", {"args": {}})
    await n.get("shipper", f"/v1/questions/{claim['id']}?wait=accepted")
    await sleep(15)
    await n.data({old: quakes((now() - 1, 2.6))})  # The shock has left the feed.
    await n.ended("shipper", claim["id"])
    await sleep(6)
    claims = [await n.ended("acme", q["id"]) for q in await n.claims("acme", "p")]
    for q in claims:
        print(brief(q))
    paid = sum(q["paid"] for q in claims)
    return paid != 50000, f"a shock was worth 50,000, and was claimed while the old feed showed it; {len(claims)} questions paid {paid}"


main(test)
