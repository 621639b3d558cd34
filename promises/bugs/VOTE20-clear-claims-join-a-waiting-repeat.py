#!/usr/bin/env python3
"""Two sites say 53 and 54 hours, and the third is down. One policy needs it, and twelve with a threshold of 48 do not. In the control that one is not claimed."""

from kit.vote import CONTROL, DAY, DOWN, HOUR, MIDNIGHT, Network, World, article, brief, closed, example, reads_port, say, sleep, time, verdict

world, net = World(), Network()
began = MIDNIGHT - 6 * DAY + 6 * HOUR
sites = ["http://%s.example" % name for name in "abc"]
for site, page in zip(sites, (article(closed(began, 53)), article(closed(began, 54)), DOWN)):
    world.pages[site + "/port/kessa/gale"] = page
world.reads = lambda reader, page: sleep(6) or reads_port(reader, page)
net.publish(example("port_closure", max_age="60s"))
terms = {"sites": sites, "place": "kessa", "threshold_hours": 48, "payout": 1000, "cover": 9000}
net.policy("port_closure", "close", {**terms, "threshold_hours": 53.5})
for n in range(12):
    net.policy("port_closure", "clear-%d" % n, terms)

if not CONTROL:
    net.ask("close", {"incident": "gale"})
claims = [sleep(1) or net.ask("clear-%d" % n, {"incident": "gale"}) for n in range(12)]
until = time.time() + 75
results = [net.wait(claim, seconds=until - time.time()) for claim in claims]
unpaid = [q for q in results if q["paid"] != 1000]
say("in the order asked:", *[q["status"] for q in results])
verdict(not unpaid, "%d of 12 claims that are owed whatever the third site says were not paid within 75 s %s" % (len(unpaid), brief(unpaid[0]) if unpaid else ""))
