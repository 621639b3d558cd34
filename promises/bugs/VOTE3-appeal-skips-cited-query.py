#!/usr/bin/env python3
"""Articles at /story.php?id=7 are cited, corrected in place, and leave their feeds. In the control they are at /story/7."""

from kit.vote import CONTROL, DAY, HOUR, MIDNIGHT, Network, T0, World, article, brief, broken, closed, example, feed, sleep, time, verdict

world, net = World(), Network()
began = MIDNIGHT - 6 * DAY + 6 * HOUR
published, path = began + 3 * DAY, "/story/%d" if CONTROL else "/story.php?id=%d"
sites = ["http://%s.example" % name for name in "abc"]
for site in sites:
    world.pages[site + "/feed.xml"] = feed(site, (site + path % 7, published), (site + path % 6, published - HOUR, "The mayor opens a school"))
    world.pages[site + path % 7] = article(closed(began, 55), published)
net.publish(example("port_reports", appeal_window="10s"))
net.policy("port_reports", "kessa", {"feeds": [site + "/feed.xml" for site in sites], "articles": ["/story.php", "/story/*"], "port": "Kessa", "payout": 1000})

question = net.ask("kessa")
if (q := net.wait(question, "accepted")).get("award") != 1000:
    broken("the first answer did not pay: " + brief(q))
sleep(1)
for site in sites:
    world.pages[site + path % 7] = article(closed(began, 31), published)
    world.pages[site + "/feed.xml"] = feed(site, (site + path % 9, T0 - 30, "A new bus line"), (site + path % 8, T0 - 40, "Rain is expected"), old=False)
appealed = time.time()
net.appeal(question)
q = net.wait(question)
fetches = sum(at > appealed and url.endswith(path % 7) for at, _, url in world.fetched)
verdict(not q.get("award"), "all three cited articles now say 31 hours; the appeal fetched them %d times, and came to %s" % (fetches, brief(q)))
