#!/usr/bin/env python3
"""Each paper takes its report down and prints a correction, the day after the template's dates. The payer links all three. In the control they are a day earlier."""

from kit.vote import CONTROL, DAY, HOUR, MIDNIGHT, Network, World, article, brief, broken, closed, example, feed, iso, sleep, verdict

world, net = World(), Network()
began = MIDNIGHT - 16 * DAY + 6 * HOUR
corrected = began + (14 if CONTROL else 15) * DAY
sites = ["http://%s.example" % name for name in "abc"]
for site in sites:
    world.pages[site + "/feed.xml"] = feed(site, (site + "/news/1/kessa", began + 3 * DAY))
    world.pages[site + "/news/1/kessa"] = article(closed(began, 55), began + 3 * DAY)
net.publish(example("port_reports", appeal_window="10s", patience="30s"))
net.policy("port_reports", "kessa", {"feeds": [site + "/feed.xml" for site in sites], "articles": ["/news/*/*"], "port": "Kessa", "payout": 1000})

question = net.ask("kessa", {"day": iso(began)[:10]})
if (q := net.wait(question, "accepted")).get("award") != 1000:
    broken("the first answer did not pay: " + brief(q))
sleep(1)
for site in sites:
    del world.pages[site + "/news/1/kessa"]
    world.pages[site + "/news/2/kessa"] = article("We have taken our report down, since it was wrong. " + closed(began, 31), corrected)
    world.pages[site + "/feed.xml"] = feed(site, (site + "/news/2/kessa", corrected))
net.appeal(question, *[site + "/news/2/kessa" for site in sites])
q = net.wait(question)
loads, reads = sum("/news/2/" in f[2] for f in world.fetched), sum("/news/2/" in call[2] for call in world.calls)
verdict(not q["paid"], "the three linked corrections loaded %d times and were read %d times; the appeal came to %s" % (loads, reads, brief(q)))
