#!/usr/bin/env python3
"""The models' gateway sends a notice in place of replies for 42 s of a patience of 60 s. In the control it does for 20 s."""

from kit.vote import CONTROL, DAY, HOUR, MIDNIGHT, Network, World, article, brief, closed, example, reads_port, time, verdict

world, net = World(), Network()
sites = ["http://%s.example" % name for name in "abc"]
for site in sites:
    world.pages[site + "/port/kessa/gale"] = article(closed(MIDNIGHT - 6 * DAY + 6 * HOUR, 55))
world.reads = lambda reader, page: "The service is overloaded. Please try again later." if time.time() < asked + outage else reads_port(reader, page)
net.publish(example("port_closure", patience="60s"))
net.policy("port_closure", "kessa", {"sites": sites, "place": "kessa", "threshold_hours": 48, "payout": 1000, "cover": 9000})

asked, outage = time.time(), 20 if CONTROL else 42
q = net.wait(net.ask("kessa", {"incident": "gale"}), seconds=240)
calls = sorted({round(call[0] - asked) for call in world.calls})
verdict(q["paid"] == 1000, "the fault ended at %d s, models were asked at %s s, and at %d s the claim was %s" % (outage, calls, time.time() - asked, brief(q)[:200]))
