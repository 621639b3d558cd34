#!/usr/bin/env python3
"""An appeal reads b's correction, and is read again since its link to a's loads for only two seats. b's then leaves its feed. In the control it stays."""

from kit.vote import CONTROL, DAY, DOWN, HOUR, MIDNIGHT, Network, World, article, brief, broken, closed, example, feed, sleep, verdict

world, net = World(), Network()
began, flaky = MIDNIGHT - 6 * DAY + 6 * HOUR, True
a, b, c = sites = ["http://%s.example" % name for name in "abc"]
for site in sites:
    world.pages[site + "/feed.xml"] = feed(site, (site + "/news/1/kessa", began + 3 * DAY))
    world.pages[site + "/news/1/kessa"] = article(closed(began, 55), began + 3 * DAY)
correction = article("We correct our report. " + closed(began, 31), began + 4 * DAY)
world.pages[a + "/news/2/kessa"] = lambda reader: DOWN if flaky and reader < 2 else correction
world.pages[b + "/news/2/kessa"] = correction
net.publish(example("port_reports", appeal_window="10s", patience="120s"))
net.policy("port_reports", "kessa", {"feeds": [site + "/feed.xml" for site in sites], "articles": ["/news/*/*"], "port": "Kessa", "payout": 1000})

question = net.ask("kessa")
if (q := net.wait(question, "accepted")).get("award") != 1000:
    broken("the first answer did not pay: " + brief(q))
sleep(1)
world.pages[b + "/feed.xml"] = feed(b, (b + "/news/2/kessa", began + 4 * DAY), (b + "/news/1/kessa", began + 3 * DAY))
net.appeal(question, a + "/news/2/kessa")
sleep(8)
readers = {call[1] for call in world.calls if call[2] == b + "/news/2/kessa"}
if len(readers) < 3:
    broken("too few seats read the correction")
if not CONTROL:
    world.pages[b + "/feed.xml"] = feed(b, old=False)
sleep(4)
flaky = False
q = net.wait(question, seconds=200)
verdict(not q["paid"], "two papers of three corrected to 31 hours, and %d seats of the appeal had read b's; it came to %s" % (len(readers), brief(q)))
