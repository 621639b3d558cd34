#!/usr/bin/env python3
"""Two papers of five say 55 hours, and three that the port stayed open. All feeds roll over, and a 'too early' is appealed with links to the two. In the control no feed rolls."""

from kit.vote import CONTROL, DAY, HOUR, MIDNIGHT, Network, T0, World, article, brief, broken, closed, example, feed, say, verdict

world, net = World(), Network()
began = MIDNIGHT - 6 * DAY + 6 * HOUR
sites = ["http://%s.example" % name for name in "abcde"]
for site in sites:
    world.pages[site + "/feed.xml"] = feed(site)
net.enrol("broker")
net.publish(example("port_reports", appeal_window="10s", patience="20s"))
params = {"feeds": [site + "/feed.xml" for site in sites], "articles": ["/news/*/*"], "port": "Kessa", "payout": 1000}
for name in "kessa", "twin":
    net.policy("port_reports", name, params, askers=["broker"])

question = net.ask("kessa", app="broker")
if (q := net.wait(question, "accepted")).get("answer") != {"inconclusive": "too_early"}:
    broken("the first answer was not too early: " + brief(q))
for site in sites:
    world.pages[site + "/news/1/kessa"] = article(closed(began, 55) if site in sites[:2] else "The port of Kessa stayed open throughout.", T0 - HOUR)
    world.pages[site + "/feed.xml"] = feed(site, (site + "/news/1/kessa", T0 - HOUR)) if CONTROL else feed(site, old=False)
links = [site + "/news/1/kessa" for site in sites[:2]]
net.appeal(question, *links, app="broker")
twin = net.wait(net.ask("twin", app="broker", links=links))
say("a new claim with the same links:", brief(twin)[:150])
q = net.wait(question)
verdict(not q["paid"], "three papers of five say that the port stayed open, and the appeal came to " + brief(q))
