#!/usr/bin/env python3
"""Two policies pay once, and keep their sum insured in the state. Each has a renewal booked with another sum. The control does not upgrade."""

from kit.ops import SITES, brief, iso, main, old_file, say, time


def test(net, control):
    net.found(4, net.old)
    net.enrol()
    source = old_file("examples/port_closure.yaml").replace("pay: math.least(award, math.greatest(params.cover - state.paid_so_far, 0))", "pay: math.least(award, state.cover_left)")
    net.publish(source + "\npays: once\n")
    renewal, sums = time.time() + (10 if control else 100), {"cut": (5000, 1000), "raised": (1000, 5000)}
    for id, (first, second) in sums.items():
        terms = {"sites": SITES, "place": "kessa", "threshold_hours": 48, "payout": 9000, "cover": first}
        net.insure(id, "port_closure", terms, cover={"from": "2025-01-01T00:00:00Z", "until": iso(renewal)})
        net.call(f"/v1/contracts/{id}/renewals", {"until": "2100-01-01T00:00:00Z", "params": {"cover": second}})
    if not control:
        net.upgrade(["admin", "acme"])
        assert time.time() < renewal, "the upgrade came too late"
    time.sleep(renewal + 4 - time.time())
    net.report("/port/kessa/latest", closed=True, began=iso(renewal + 2), hours=70)
    claims = {id: net.ask(id) for id in sums}
    for id, q in claims.items():
        say(id, "from %d to %d:" % sums[id], brief(q), "needs_move:", net.call(f"/v1/contracts/{id}").get("needs_move"))
        assert q.get("cause") == "needs_move" or q["status"] == "final" and q["policy_version"] == 2
    wrong = any(q["status"] == "final" and q["paid"] != sums[id][1] for id, q in claims.items())
    return wrong, "; ".join(f"a policy that was renewed for {sums[id][1]} was paid {q['paid']}" for id, q in claims.items())


main(test)
