#!/usr/bin/env python3
from kit.pay import Broken, SITES, example, json, main


async def test(n, control):
    await n.enrol("acme")
    for name in "port_closure", "inspection_score":
        await n.publish("acme", example(name))
    port = {"sites": SITES[:3], "place": "kessa", "threshold_hours": 48, "payout": 5000, "cover": 20000}
    daily = {"sites": SITES[:3], "premises": "mill", "zone": "Australia/Sydney", "pass_mark": 70, "bonus": 500}
    await n.create("acme", "port_closure", [{"id": f"m{i}", "params": port, **({} if control else {"watch": {"every": "1h"}})} for i in range(3)])
    await n.create("acme", "port_closure" if control else "inspection_score", [{"id": f"c{i}", "params": port if control else daily, "cover": {"starts": "2026-01-01"}} for i in range(3)])
    faults = []
    move = "contract", "move", "--prefix", "m", json.dumps({"sites": SITES[1:4]})
    for first in move, ("contract", "cancel", "--prefix", "c0"):  # The second stands for a run that failed part of the way.
        code, out = await n.cli("acme", *first)
        if code:
            raise Broken(out)
    print(*await n.cli("acme", *move, "--dry-run"))
    left = (await n.post("acme", "/v1/changes/checks", {"filter": {"prefix": "m"}, "move": {"params": {"sites": SITES[1:4]}}})).get("changed")
    if left:
        faults.append(f"after a move of all 3 policies, a dry run says that {len(left)} would still change")
    code, out = await n.cli("acme", "contract", "cancel", "--prefix", "c")
    print(code, out)
    if code:
        faults.append("a cancellation that is run again is refused, and leaves the rest in force")
    return faults, "; ".join(faults) or "both changes can be run again"


main(test)
