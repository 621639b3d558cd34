#!/usr/bin/env python3
"""Two closures, four days apart. One site of three is down for eight seconds at the first claim. In the control it is up."""

from kit.vote import CONTROL, DAY, DOWN, HOUR, MIDNIGHT, Network, World, article, brief, closed, example, iso, say, sleep, time, verdict

world, net = World(), Network()
began = MIDNIGHT - 20 * DAY + 6 * HOUR
sites = ["http://%s.example" % name for name in "abc"]
exact, day_only = article(closed(began, 55)), article(closed(iso(began)[:10], 55))
world.pages[sites[0] + "/port/kessa/gale"] = exact
world.pages[sites[1] + "/port/kessa/gale"] = day_only
world.pages[sites[2] + "/port/kessa/gale"] = lambda reader: DOWN if time.time() < back else exact
for site in sites:
    world.pages[site + "/port/kessa/strike"] = article(closed(began + 96 * HOUR, 60))
net.publish(example("port_closure"))
net.policy("port_closure", "kessa", {"sites": sites, "place": "kessa", "threshold_hours": 48, "payout": 1000, "cover": 9000})

back, paid = time.time() + (0 if CONTROL else 8), 0
for incident in "gale", "strike", "gale", "strike":
    q = net.wait(net.ask("kessa", {"incident": incident}))
    say(incident, brief(q))
    paid += q["paid"]
    sleep(max(back - time.time(), 0))
verdict(paid == 2000, "two closures 96 hours apart are owed 2000; after claiming each twice, %d was paid, and the last claim is %s" % (paid, q["status"]))
