#!/usr/bin/env python3
"""Ten papers report, at addresses of 141 bytes. Six then retract in place, and the feeds roll over. In the control the addresses are short."""

from kit.vote import CONTROL, DAY, HOUR, MIDNIGHT, Network, World, article, brief, broken, closed, example, feed, reads_port, sleep, time, verdict

world, net = World(), Network()
began = MIDNIGHT - 6 * DAY + 6 * HOUR
world.reads = lambda reader, page: sleep(1) or reads_port(reader, page)
sites = ["http://%s.example" % name for name in "abcdefghij"]
path = "/news/2027/" + ("kessa" if CONTROL else "port-of-kessa-closed-to-all-shipping-as-winter-gale-batters-the-northern-coast-and-pilots-stand-down-say-officials")
for site in sites:
    world.pages[site + "/feed.xml"] = feed(site, (site + path, began + 3 * DAY))
    world.pages[site + path] = article(closed(began, 55), began + 3 * DAY)
net.publish(example("port_reports", appeal_window="10s"))
net.policy("port_reports", "kessa", {"feeds": [site + "/feed.xml" for site in sites], "articles": ["/news/*/*"], "port": "Kessa", "payout": 1000})

question = net.ask("kessa")
if (q := net.wait(question, "accepted")).get("award") != 1000:
    broken("the first answer did not pay: " + brief(q))
sleep(1)
for site in sites:
    world.pages[site + "/feed.xml"] = feed(site, old=False)
for site in sites[4:]:
    world.pages[site + path] = article("The port of Kessa stayed open throughout.", began + 3 * DAY)
appealed = time.time()
net.appeal(question)
q = net.wait(question)
read = {url for at, _, url in world.fetched if at > appealed and url.endswith(path)}
verdict(not q["paid"], "six papers of ten have retracted; the appeal fetched %d of the ten articles, and came to %s" % (len(read), brief(q)))
