#!/usr/bin/env python3
"""A policy on the example inspection_score, with a waiting period, is renewed in good time after an upgrade. The control does not upgrade.
It goes by the cover that the history shows. With CLAIM=1 it also waits for midnight in the policy's zone, an hour at most, and claims."""

import os
from kit.ops import SITES, brief, iso, main, old_file, say, time
from wire import unix


def test(net, control):
    midnight = (int(time.time()) + 300) // 3600 * 3600 + 3600
    east = (12 - midnight // 3600) % 24 - 12  # hours, of the zone that has its midnight then
    net.found(4, net.old)
    net.enrol()
    net.publish(old_file("examples/inspection_score.yaml"))
    terms = {"sites": SITES, "premises": "farm", "zone": f"Etc/GMT{-east:+d}", "pass_mark": 80, "bonus": 5000}
    net.insure("policy", "inspection_score", terms, cover={"from": "2025-01-01T00:00:00Z", "until": iso(midnight - 60), "waiting": "30d"})
    if not control:
        net.upgrade(["admin", "acme"])
    assert time.time() < midnight - 70
    net.call("/v1/contracts/policy/renewals", {"until": "2100-01-01T00:00:00Z"})
    first, second = [r["covers"] for r in net.call("/v1/contracts/policy/history")["revisions"]]
    say("the first period covers until", first["until"], "and the renewal from", second["from"])
    lost = round((unix(second["from"]) - midnight) / 86400)
    if os.environ.get("CLAIM"):
        time.sleep(midnight + 5 - time.time())
        net.report("/inspection/farm/q1", score=90, held=iso(midnight + east * 3600)[:10])
        say("an inspection on the renewal's first day gets", brief(net.ask("policy", {"inspection": "q1"})))
    return lost > 0, f"a renewal with no gap leaves {lost} days uncovered"


main(test)
