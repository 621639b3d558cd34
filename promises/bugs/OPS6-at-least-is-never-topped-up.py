#!/usr/bin/env python3
"""Two policies pay once, by tiers. "Over 48 hours" is final on one, and accepted on the other. The closure then lasts 120. The control does not upgrade."""

from kit.ops import SITES, brief, each, main, old_file, re, say


def test(net, control):
    net.found(4, net.old)
    net.enrol()
    source = old_file("examples/port_closure.yaml").replace("? params.payout : 0", "? (answer.hours > 96 ? params.payout : params.payout / 10) : 0")
    net.report("/port/kessa/latest", closed=True, began="2025-06-10T06:00:00Z", hours="over 48")
    first = {}
    for id, window in ("final", "1s"), ("accepted", "80s"):
        net.publish(source.replace("name: port_closure", "name: " + id) + f"\npays: once\nappeal_window: {window}\n")
        net.insure(id, id, {"sites": SITES, "place": "kessa", "threshold_hours": 48, "payout": 5000, "cover": 20000})
        first[id] = net.ask(id, wait=id)
        assert (first[id]["award"], first[id]["note"]) == (500, "at_least"), first[id]
    if not control:
        say("upgrade says:", re.findall(r"These (?:may be|are) owed.*(?:\n  .*)*", net.upgrade(["admin", "acme"])))
    net.report("/port/kessa/latest", closed=True, began="2025-06-10T06:00:00Z", hours=120)

    def total(id):
        later, earlier = net.ask(id, seconds=120), net.wait(first[id]["id"])
        policy = net.call(f"/v1/contracts/{id}")
        say(id, brief(earlier), "then", brief(later), "owed:", policy.get("owed"))
        assert later["status"] != "accepted"
        return None if policy.get("needs_move") else earlier["paid"] + later["paid"] + policy.get("owed", 0)

    totals = each(total, first)
    return any(t not in (5000, None) for t in totals), f"of 5000 each, the two policies were paid or shown as owed {totals}"


main(test)
