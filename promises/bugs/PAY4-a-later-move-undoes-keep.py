#!/usr/bin/env python3
from kit.pay import Broken, DAY, HOUR, SITES, book, brief, example, iso, main, now


async def test(n, control):
    await n.enrol("acme")
    await n.publish("acme", example("port_closure"))
    closure = {"closed": True, "began": iso(int(now()) // HOUR * HOUR - 20 * DAY + 600), "hours": 60}
    await n.tell({"pages": {f"{site}/port/orvik/latest": book.page("orvik/latest", closure) for site in SITES}})
    params = {"sites": SITES[:3], "place": "kessa", "threshold_hours": 48, "payout": 5000, "cover": 20000}
    await n.create("acme", "port_closure", [{"id": "p", "params": params, "cover": {"from": iso(now() - 100 * DAY)}, "watch": {"every": "5s"}}])
    # The customer changes port, for the future only. Orvik's closure was 20 days ago, while Kessa was insured.
    await n.post("acme", "/v1/contracts/p/moves", {"params": {"place": "orvik"}, "earlier": "keep"})
    first = await n.decide("acme", "p")
    if first.get("note") != "outside_cover":
        raise Broken(f"after the first move: {brief(first)}")
    # Later one news site dies, and is replaced by the usual move.
    r = await n.call("acme", "POST", "/v1/contracts/p/moves", {"params": {"sites": SITES[1:4]}, **({"earlier": "keep"} if control else {})})
    if not r.ok:
        return False, "the second move is refused: " + r.body["detail"]
    await n.checks("acme", "p", 5)
    for q in await n.claims("acme", "p"):
        print(brief(q))
    paid = await n.paid("acme", "p")
    return paid > 0, f"a closure at a port that was not insured then was outside_cover before the sites were changed; after that, the watch paid {paid}"


main(test)
