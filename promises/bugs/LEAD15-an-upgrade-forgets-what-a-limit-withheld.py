#!/usr/bin/env python3
import os
import sys

try:
    from kit.ops import SITES, brief, iso, main, old_file, say, time
except Exception as error:
    print("HARNESS FAILED:", error)
    sys.exit(2)

# The limit is cut between a foreshock and the main shock, which is claimed first. Then comes an upgrade. The control has the new release throughout.
LIMIT = """
state:
  total: {type: int, initial: 0}
settle:
  pay: math.least(award, math.greatest(params.cover - state.total, 0))
  state:
    total: state.total + paid
"""


def test(net, control):
    net.found(4, net.new if control else net.old)
    net.enrol()
    net.publish(old_file("examples/earthquake_cover.yaml").replace("params:\n", "params:\n  cover: {type: int, min: 0}\n", 1) + LIMIT)
    feed, foreshock = SITES[0] + "/feed.json", time.time() - 86400
    net.insure("p", "earthquake_cover", {"feed": feed, "tiers": [{"magnitude": 6, "payout": 1000}, {"magnitude": 7, "payout": 10000}], "cover": 50000})
    net.call("/v1/contracts/p/amendments", {"params": {"cover": 100}})
    time.sleep(4)
    net.data(
        feed,
        {
            "features": [
                {"properties": {"mag": m, "time": int(t) * 1000, "type": "earthquake", "status": "reviewed"}, "geometry": {"coordinates": [10, 10, 5]}}
                for t, m in ((foreshock, 6.2), (time.time() - 1, 7.2))
            ]
        },
    )
    time.sleep(2)
    say("the main shock:", brief(net.ask("p")))
    if not control and not os.environ.get("NO_UPGRADE"):
        say("the upgrade names the policy as owed:", "owed" in net.upgrade(["admin", "acme"]))
    for name, args in ("the foreshock:", {"before": iso(foreshock + 3600)}), ("the main shock again:", {}), ("and again:", {}):
        say(name, brief(net.ask("p", args)))
    p, paid = net.call("/v1/contracts/p"), sum(q["paid"] for q in net.call("/v1/contracts/p/questions")["questions"])
    say({k: p.get(k) for k in ("state", "owed", "cover_left", "needs_move")})
    return paid + (p.get("owed") or 0) != 10000, f"the incident began under a limit of 50,000 and is awarded 10,000; it was paid {paid}, and owed shows {p.get('owed')}"


main(test)
