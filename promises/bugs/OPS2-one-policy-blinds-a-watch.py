#!/usr/bin/env python3
"""Each port has three watched policies that were never changed, and one whose deductible was amended. The control amends its payout instead."""

from kit.ops import SITES, brief, each, main, old_file, say, time, within

PORTS = [f"port{i}" for i in range(12)]


def test(net, control):
    net.found(4, net.old)
    net.enrol()
    source = old_file("examples/port_closure.yaml").replace("params:\n", "params:\n  deductible: {type: int, min: 0}\n", 1)
    net.publish(source.replace("pay: math.least(award, math.greatest(params.cover - state.paid_so_far, 0))", "pay: math.greatest(award - params.deductible, 0)"))

    def insure(port):
        for name in "a", "b", "c", "amended":
            terms = {"sites": SITES, "place": port, "threshold_hours": 48, "payout": 5000, "cover": 20000, "deductible": 100}
            net.insure(f"{port}-{name}", "port_closure", terms, watch={"every": "5s"})
        net.call(f"/v1/contracts/{port}-amended/amendments", {"params": {"payout": 6000} if control else {"deductible": 200}})

    each(insure, PORTS)
    net.upgrade(["admin", "acme"])
    sound = [f"{port}-{name}" for port in PORTS for name in "abc"]
    assert not any(each(lambda id: net.call(f"/v1/contracts/{id}").get("needs_move"), sound))
    for port in PORTS:
        net.report(f"/port/{port}/latest", closed=True, began="2025-06-10T06:00:00Z", hours=70)

    def unpaid():
        return [c for c in each(lambda id: net.call(f"/v1/contracts/{id}"), sound) if c["state"]["paid_so_far"] != 4900]

    within(120, lambda: time.sleep(2) or not unpaid())
    missed = unpaid()
    if missed:
        say(missed[0]["id"], "has the watch", missed[0]["watch"])
        say("a claim by hand on it gets", brief(net.ask(missed[0]["id"])))
    return bool(missed), f"{len(missed)} of {len(sound)} watched policies that need no move were left unpaid, on a schedule of 5 s with two minutes to pay"


main(test)
