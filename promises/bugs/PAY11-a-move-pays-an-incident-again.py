#!/usr/bin/env python3
from kit.pay import Broken, DAY, HOUR, SITES, book, brief, example, iso, main, now


async def test(n, control):
    await n.enrol("acme")
    source = example("port_closure")
    await n.publish("acme", source)
    second = source.replace("name: port_closure", "name: port_closure\nversion: 2")
    await n.publish("acme", second if control else second.replace("began: {within: 12h}", "began: {within: 2h}"))
    zero = int(now()) // HOUR * HOUR - 20 * DAY + 600
    params = {"sites": SITES[:3], "place": "kessa", "threshold_hours": 48, "payout": 5000, "cover": 20000}
    await n.create("acme", "port_closure", [{"id": "p", "params": params, "cover": {"from": iso(zero - 30 * DAY)}}])

    async def claim(hour):
        closure = {"closed": True, "began": iso(zero + hour * HOUR), "hours": 60}
        await n.tell({"pages": {f"{site}/port/kessa/latest": book.page("kessa/latest", closure) for site in SITES}})
        q = await n.decide("acme", "p")
        print("hour", hour, {k: v for k, v in brief(q).items() if k != "answer"})
        return q

    # The example of POLICIES.md: a closure at hour 71 is part of the first, and is later put at hour 80.
    before = [await claim(hour) for hour in (0, 71, 80)]
    if [q["paid"] for q in before] != [5000, 0, 0]:
        raise Broken("it was not one incident before the move")
    r = await n.call("acme", "POST", "/v1/contracts/p/moves", {"template": "port_closure@2"})
    if r.code in (409, 422):
        return False, "the move is refused: " + r.body["detail"]
    again = await claim(80)
    return again["paid"] > 0, f"a closure was already_paid before the move; after it, the same answer was paid {again['paid']}"


main(test)
