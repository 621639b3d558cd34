#!/usr/bin/env python3
from kit.pay import DAY, HOUR, SITES, book, brief, example, iso, main, now, sleep


async def test(n, control):
    await n.enrol("acme", "shipper")
    source = example("port_closure")
    await n.publish("acme", source)
    # Version 2 awards nothing. It has the same state, limit and incident, and no settle.pay, so a move to it needs no consent.
    second = source.replace("name: port_closure", "name: port_closure\nversion: 2").replace("? params.payout : 0", "? 0 : 0")
    if not control:  # It also sets a counter to the greatest int.
        second = second.replace("paid > 0 ? state.claims_paid + 1 : state.claims_paid", "1000000000000000")
    await n.publish("acme", second)
    closure = {"closed": True, "began": iso(int(now()) // HOUR * HOUR - 5 * DAY + 600), "hours": 60}
    await n.tell({"pages": {f"{site}/port/kessa/latest": book.page("kessa/latest", closure) for site in SITES}})
    params = {"sites": SITES[:3], "place": "kessa", "threshold_hours": 48, "payout": 5000, "cover": 20000}
    await n.create("acme", "port_closure", [{"id": "p", "params": params, "askers": ["shipper"], "cover": {"from": iso(now() - 100 * DAY)}}])
    r = await n.call("acme", "POST", "/v1/contracts/p/moves", {"template": "port_closure@2"})  # after the loss
    if r.code in (409, 422):
        return False, "the move is refused: " + r.body["detail"]
    await n.decide("shipper", "p")
    await sleep(3)  # The network asks it again under edition 1.
    last = await n.decide("shipper", "p", {"@edition": 1})
    for q in await n.claims("acme", "p"):
        print(q["app"], q["args"], {k: v for k, v in brief(await n.ended("acme", q["id"])).items() if k not in ("key", "answer")})
    paid = await n.paid("acme", "p")
    return paid != 5000, f"the loss was worth 5,000 before the payer moved the policy alone; it was paid {paid}; a claim under edition 1 is {last['status']}: {last.get('reason') or last.get('note')}"


main(test)
