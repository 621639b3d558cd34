#!/usr/bin/env python3
import sys

try:
    from kit.vote import CONTROL, DAY, HOUR, MIDNIGHT, Network, World, article, brief, broken, closed, example, say, verdict
except Exception as error:
    print("HARNESS FAILED:", error)
    sys.exit(2)

# The primary says 31 hours. The press say 55, and also serve that under a second name. The claimant asks by that name. In the control it does not.
world, net = World(), Network(sets=["appeal_window=1s"])
began, sites = MIDNIGHT - 6 * DAY + 6 * HOUR, ["http://%s.example" % x for x in ("authority", "a", "b")]
world.pages[sites[0] + "/port/kessa/latest"] = article(closed(began, 31))
for site in sites[1:]:
    world.pages[site + "/port/kessa/latest"] = world.pages[site + "/port/kessa/gale"] = article(closed(began, 55))
net.enrol("broker")
net.publish(example("port_closure", primary="params.sites[0]", appeal_window="8s"), may_refuse=True)
net.policy("port_closure", "kessa", {"sites": sites, "place": "kessa", "threshold_hours": 48, "payout": 1000, "cover": 9000}, askers=["broker"])
say("the first claim:", brief(first := net.wait(net.ask("kessa", app="broker"))))
if first["paid"] or first["answer"].get("hours") != 31:
    broken("the primary did not decide")
question = net.ask("kessa", {} if CONTROL else {"incident": "gale"}, app="broker")
if net.wait(question, "accepted").get("award"):
    net.appeal(question)
    say("the payer has appealed")
q = net.wait(question, seconds=200)
verdict(q["paid"] == 0, "the primary still says 31 hours; a second claim on the same closure came to " + brief(q))
