#!/usr/bin/env python3
"""The payer's appeal links pages that divide the models. The claimant's, filed behind it, links later and clear ones. In the control the first pages divide nobody."""

from kit.vote import CONTROL, DAY, HOUR, MIDNIGHT, Network, World, article, brief, broken, closed, example, feed, reads_port, slowly, verdict

world, net = World(), Network()
began = MIDNIGHT - 6 * DAY + 6 * HOUR


def reads(reader, page):
    said = reads_port(reader, page)
    if "several" in page:
        said["answer"]["hours"] = 31 if CONTROL else (5, 10, 20, 31)[reader]
    return said


world.reads = reads
sites = ["http://%s.example" % name for name in "abc"]
for site in sites:
    world.pages[site + "/feed.xml"] = feed(site, (site + "/news/1/kessa", began + 3 * DAY))
    world.pages[site + "/news/1/kessa"] = article(closed(began, 55), began + 3 * DAY)
    world.pages[site + "/news/2/kessa"] = slowly(2, article(closed(began, "several"), began + 4 * DAY))
    world.pages[site + "/news/3/kessa"] = article(closed(began, 55), began + 5 * DAY)
net.enrol("broker")
net.publish(example("port_reports", appeal_window="10s"))
net.policy("port_reports", "kessa", {"feeds": [site + "/feed.xml" for site in sites], "articles": ["/news/*/*"], "port": "Kessa", "payout": 1000}, askers=["broker"])

question = net.ask("kessa", app="broker")
if (q := net.wait(question, "accepted")).get("award") != 1000:
    broken("the first answer did not pay: " + brief(q))
net.appeal(question, *[site + "/news/2/kessa" for site in sites])
net.appeal(question, *[site + "/news/3/kessa" for site in sites], app="broker")
q = net.wait(question)
results = [appeal["result"] for appeal in net.ok("GET", "/v1/questions/%s/record" % question)["appeals"]]
fetches = sum("/news/3/" in url for _, _, url in world.fetched)
verdict(fetches > 0, "the claimant's appeal got 202, and its links were fetched %d times; the appeals are %s, and the claim %s" % (fetches, results, brief(q)))
