#!/usr/bin/env python3
"""Paper a now redirects to paper b, whose later page corrects its earlier one. The control names that later page itself."""

from kit.vote import CONTROL, DAY, HOUR, MIDNIGHT, Network, World, article, brief, closed, example, redirect, verdict

world, net = World(), Network()
began = MIDNIGHT - 6 * DAY + 6 * HOUR
path = "/port/kessa/gale"
world.pages["http://a.example" + path] = redirect("http://b.example/evening" + path)
world.pages["http://b.example/evening" + path] = article("We correct our report. " + closed(began, 31), began + 4 * DAY)
world.pages["http://b.example" + path] = article(closed(began, 55), began + 3 * DAY)
world.pages["http://c.example" + path] = article(closed(began, 55), began + 3 * DAY)
net.publish(example("port_closure"))
sites = ["http://b.example/evening" if CONTROL else "http://a.example", "http://b.example", "http://c.example"]
net.policy("port_closure", "kessa", {"sites": sites, "place": "kessa", "threshold_hours": 48, "payout": 1000, "cover": 9000})

q = net.wait(net.ask("kessa", {"incident": "gale"}))
verdict(not q.get("award"), "of the two sites that are left, one says 55 hours and one has corrected that to 31; the claim came to " + brief(q))
