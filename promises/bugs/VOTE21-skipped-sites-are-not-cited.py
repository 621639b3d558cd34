#!/usr/bin/env python3
"""Three papers report a closure, and two slower ones deny it. One of the three then retracts in place, and the feeds roll over. In the control no paper is slow."""

from kit.vote import CONTROL, DAY, HOUR, MIDNIGHT, Network, World, article, brief, broken, closed, example, feed, reads_port, sleep, slowly, time, verdict

world, net = World(), Network()
began = MIDNIGHT - 6 * DAY + 6 * HOUR
report, denial = (article(text, began + 3 * DAY) for text in (closed(began, 55), "The port of Kessa stayed open throughout."))
world.reads = lambda reader, page: sleep(0.5) or reads_port(reader, page)
sites = ["http://%s.example" % name for name in "abcde"]
for site in sites:
    world.pages[site + "/feed.xml"] = feed(site, (site + "/news/1/kessa", began + 3 * DAY))
    world.pages[site + "/news/1/kessa"] = report if site in sites[:3] else slowly(0 if CONTROL else 2.5, denial)
net.publish(example("port_reports", appeal_window="10s").replace("combine:\n  hours: largest\n", ""))
net.policy("port_reports", "kessa", {"feeds": [site + "/feed.xml" for site in sites], "articles": ["/news/*/*"], "port": "Kessa", "payout": 1000})

question = net.ask("kessa")
if (q := net.wait(question, "accepted")).get("award") != 1000:
    broken("the first answer did not pay: " + brief(q))
sleep(1)
world.pages[sites[2] + "/news/1/kessa"] = denial
for site in sites:
    world.pages[site + "/feed.xml"] = feed(site, old=False)
appealed = time.time()
net.appeal(question)
q = net.wait(question)
read = sorted({url.split("/")[2] for at, _, url in world.fetched if at > appealed and url.endswith("/kessa")})
verdict(not q["paid"], "three papers of five say that the port stayed open; the appeal fetched %s, and came to %s" % (read, brief(q)))
