#!/usr/bin/env python3
"""Three papers correct 55 hours to 31, beside their articles. The claim names a day two days late. The control names the true day."""

from kit.vote import CONTROL, DAY, HOUR, MIDNIGHT, Network, World, article, brief, broken, closed, example, feed, iso, verdict

world, net = World(), Network()
began = MIDNIGHT - 6 * DAY + 6 * HOUR
sites = ["http://%s.example" % name for name in "abc"]
for site in sites:
    world.pages[site + "/feed.xml"] = feed(site, (site + "/news/1/kessa", began + 3 * DAY))
    world.pages[site + "/news/1/kessa"] = article(closed(began, 55), began + 3 * DAY, beside="Correction: The closure lasted 31 hours, and not as stated in this report.")
net.publish(example("port_reports"))
net.policy("port_reports", "kessa", {"feeds": [site + "/feed.xml" for site in sites], "articles": ["/news/*/*"], "port": "Kessa", "payout": 1000})

q = net.wait(net.ask("kessa", {"day": iso(began + (0 if CONTROL else 2 * DAY))[:10]}))
if not any("31 hours" in call[3] for call in world.calls):
    broken("no model was shown the correction: " + brief(q))
verdict(not q.get("award"), "every paper has corrected 55 hours to 31, and the claim came to " + brief(q))
