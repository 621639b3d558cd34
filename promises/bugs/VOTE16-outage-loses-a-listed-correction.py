#!/usr/bin/env python3
"""An appeal meets 15 s of outage, in which a listed correction leaves the feeds. FAULT=pages fails the corrections, and not the models. In the control the feeds keep it."""

import os
from kit.vote import CONTROL, DAY, DOWN, HOUR, MIDNIGHT, Network, World, article, brief, broken, closed, example, feed, reads_port, sleep, verdict

world, net = World(), Network()
began = MIDNIGHT - 6 * DAY + 6 * HOUR
sites, fault, out = ["http://%s.example" % name for name in "abc"], os.environ.get("FAULT", "models"), False
world.reads = lambda reader, page: 503 if out and fault == "models" else reads_port(reader, page)
world.compares = lambda reader, material: 503 if out and fault == "models" else True
correction = article("We correct our report. " + closed(began, 31), began + 4 * DAY)
for site in sites:
    world.pages[site + "/feed.xml"] = feed(site, (site + "/news/1/kessa", began + 3 * DAY))
    world.pages[site + "/news/1/kessa"] = article(closed(began, 55), began + 3 * DAY)
    world.pages[site + "/news/2/kessa"] = lambda reader: DOWN if out and fault == "pages" else correction
net.publish(example("port_reports", appeal_window="10s"))
net.policy("port_reports", "kessa", {"feeds": [site + "/feed.xml" for site in sites], "articles": ["/news/*/*"], "port": "Kessa", "payout": 1000})

question = net.ask("kessa")
if (q := net.wait(question, "accepted")).get("award") != 1000:
    broken("the first answer did not pay: " + brief(q))
sleep(1)
for site in sites:
    world.pages[site + "/feed.xml"] = feed(site, (site + "/news/2/kessa", began + 4 * DAY), (site + "/news/1/kessa", began + 3 * DAY))
out = True
net.appeal(question)
sleep(14)
saw = {reader for _, reader, url in world.fetched if "/news/2/" in url}
if len(saw) < 3:
    broken("too few seats saw the correction listed")
for site in sites * (not CONTROL):
    world.pages[site + "/feed.xml"] = feed(site, old=False)
sleep(1)
out = False
q = net.wait(question)
verdict(not q["paid"], "%d seats of the appeal had asked for the corrections, which say 31 hours and still load; it came to %s" % (len(saw), brief(q)))
