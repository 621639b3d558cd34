#!/usr/bin/env python3
from kit.pay import SITES, example, main


async def test(n, control):
    await n.enrol("acme")
    await n.publish("acme", example("port_closure"))
    params = {"sites": SITES[:3], "place": "kessa", "threshold_hours": 48, "payout": 5000, "cover": 5000}
    await n.create("acme", "port_closure", [{"id": "p", "params": params, "cover": {} if control else {"starts": "+30d"}}])
    await n.post("acme", "/v1/contracts/p/amendments", {"params": {"payout": 50000, "cover": 200000}})
    shown = await n.get("acme", "/v1/contracts/p")
    for r in (await n.get("acme", "/v1/contracts/p/history"))["revisions"]:
        print(r["version"], r["kind"], "covers", r.get("covers"), "limit", r["params"]["cover"])
    return shown.get("cover_left") == 5000, f"every incident will have a limit of 200,000; the policy shows cover_left {shown.get('cover_left')} and a payout of {shown['params']['payout']}"


main(test)
