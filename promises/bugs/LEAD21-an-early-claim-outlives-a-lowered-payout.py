#!/usr/bin/env python3
import sys

try:
    from kit.vote import CONTROL, Network, World, article, brief, closed, example, iso, say, sleep, time, verdict
except Exception as error:
    print("HARNESS FAILED:", error)
    sys.exit(2)

# A claim is filed before anything has happened. The payout is cut to 100. The port then closes. In the control the claim is filed only then.
world, net = World(), Network()
sites = ["http://%s.example" % x for x in "abc"]
net.enrol("broker")
net.publish(example("port_closure", appeal_window="15s", max_age="0s"))
net.policy("port_closure", "kessa", {"sites": sites, "place": "kessa", "threshold_hours": 0, "payout": 1000, "cover": 9000}, askers=["broker"])
if not CONTROL:
    say("the early claim:", brief(net.wait(question := net.ask("kessa", app="broker"), "accepted")))
net.ok("POST", "/v1/contracts/kessa/amendments", {"params": {"payout": 100}})
sleep(3)
began = time.time()
sleep(3)
world.pages.update({site + "/port/kessa/latest": article(closed(iso(began)[:10], 0.001)) for site in sites})
if CONTROL:
    question = net.ask("kessa", app="broker")
else:
    net.appeal(question, app="broker")
q = net.wait(question)
verdict(q["paid"] <= 100, "the closure began after the payout was cut to 100: " + brief(q))
