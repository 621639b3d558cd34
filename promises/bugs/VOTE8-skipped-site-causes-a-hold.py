#!/usr/bin/env python3
"""Three papers agree. An appeal has one dead link, on the first. The third paper takes half a second longer. In the control it is the first that does."""

from kit.vote import CONTROL, DAY, DOWN, HOUR, MIDNIGHT, Network, World, article, brief, broken, closed, example, feed, slowly, verdict

world, net = World(), Network()
began = MIDNIGHT - 6 * DAY + 6 * HOUR
sites = ["http://%s.example" % name for name in "abc"]
for site in sites:
    world.pages[site + "/feed.xml"] = feed(site, (site + "/news/1/kessa", began + 3 * DAY))
    world.pages[site + "/news/1/kessa"] = slowly(0.5 * (site == sites[0 if CONTROL else 2]), article(closed(began, 55), began + 3 * DAY))
world.pages[sites[0] + "/news/2/kessa"] = DOWN
net.publish(example("port_reports", appeal_window="10s"))
net.policy("port_reports", "kessa", {"feeds": [site + "/feed.xml" for site in sites], "articles": ["/news/*/*"], "port": "Kessa", "payout": 1000})

question = net.ask("kessa")
if (q := net.wait(question, "accepted")).get("award") != 1000:
    broken("the first answer did not pay: " + brief(q))
net.appeal(question, sites[0] + "/news/2/kessa")
q = net.wait(question, seconds=90)
verdict(q["paid"] == 1000, "the two other papers settle the claim, whatever the link says; within 90 s the appeal came to " + brief(q))
