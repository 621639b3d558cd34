#!/usr/bin/env python3
"""Two sites are on either side of the threshold. The third is down for two validators of four, for the whole patience. In the control it is down for all."""

from kit.vote import CONTROL, DAY, DOWN, HOUR, MIDNIGHT, Network, World, article, brief, closed, example, verdict

world, net = World(), Network()
began = MIDNIGHT - 6 * DAY + 6 * HOUR
sites = ["http://%s.example" % name for name in "abc"]
world.pages[sites[0] + "/port/kessa/gale"] = article(closed(began, 47))
world.pages[sites[1] + "/port/kessa/gale"] = article(closed(began, 49))
world.pages[sites[2] + "/port/kessa/gale"] = lambda reader: DOWN if CONTROL or reader < 2 else article(closed(began, 49))
net.publish(example("port_closure", patience="30s"))
net.policy("port_closure", "kessa", {"sites": sites, "place": "kessa", "threshold_hours": 48, "payout": 1000, "cover": 9000})

q = net.wait(net.ask("kessa", {"incident": "gale"}), seconds=240)
verdict(q.get("cause") == "fault" or q["paid"] == 1000, "no two validators read any page differently, and the claim came to " + brief(q))
