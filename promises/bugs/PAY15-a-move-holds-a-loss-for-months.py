#!/usr/bin/env python3
from kit.pay import Broken, DAY, HOUR, SITES, book, example, iso, main, now


async def test(n, control):
    await n.enrol("acme", "shipper")
    source = example("port_closure")
    await n.publish("acme", source)
    await n.publish("acme", source.replace("name: port_closure", "name: port_closure\nversion: 2" + ("" if control else "\nappeal_window: 90d")))
    closure = {"closed": True, "began": iso(int(now()) // HOUR * HOUR - 5 * DAY + 600), "hours": 60}
    await n.tell({"pages": {f"{site}/port/kessa/latest": book.page("kessa/latest", closure) for site in SITES}})
    params = {"sites": SITES[:3], "place": "kessa", "threshold_hours": 48, "payout": 5000, "cover": 20000}
    await n.create("acme", "port_closure", [{"id": "p", "params": params, "askers": ["shipper"], "cover": {"from": iso(now() - 100 * DAY)}}])
    r = await n.call("acme", "POST", "/v1/contracts/p/moves", {"template": "port_closure@2"})  # after the loss
    if r.code in (409, 422):
        return False, "the move is refused: " + r.body["detail"]
    junk = await n.post("acme", "/v1/contracts/p/questions", {"args": {"incident": "nothing"}})
    junk = await n.get("acme", f"/v1/questions/{junk['id']}?wait=accepted")
    claim = await n.post("shipper", "/v1/contracts/p/questions", {"args": {"@edition": 1}})
    for _ in range(2):
        claim = await n.get("shipper", f"/v1/questions/{claim['id']}?wait=final&timeout=20s")
    if claim["status"] == "pending":
        raise Broken("the claim was not heard")
    return (
        claim["paid"] != 5000,
        f"a claim under edition 1, whose window is 5 s, is {claim['status']} with award {claim['award']} and paid {claim['paid']}; the payer's question ahead of it is open until {junk.get('appealable_until')}",
    )


main(test)
