#!/usr/bin/env python3
"""The link of an appeal loads for two validators of four, for 75 s. The patience is 30 s. In the control it loads for none, for as long."""

from kit.old import BEGAN, CONTROL, DAY, DOWN, Network, World, article, closed, example, feed, iso, judge, report_terms, side_by_side, sites_of, time

world, net = World(), Network()
net.publish(example("port_reports", appeal_window="8s", patience="30s"))
HOURS = {"holder-links-a-rise": (31, 55), "note-payer-links-a-cut": (55, 31), "note-payer-links-the-same": (55, 55)}


def case(name):
    sites, (key, holder), (before, after) = sites_of(name), net.holder(), HOURS[name]
    for site in sites:
        world.pages[site + "/feed.xml"] = feed(site, (site + "/news/1/kessa", BEGAN + 3 * DAY))
        world.pages[site + "/news/1/kessa"] = article(closed(BEGAN, before), BEGAN + 3 * DAY)
    net.policy("port_reports", name, report_terms(sites), holder=key)
    net.accepted(question := net.ask(name, {"day": iso(BEGAN)[:10]}, app=holder), 1000 * (before > 48))
    links, back = [site + "/news/2/kessa" for site in sites], time.time() + 75
    for url in links:
        world.pages[url] = lambda reader: article(closed(BEGAN, after), BEGAN + 5 * DAY) if time.time() > back or reader < 2 and not CONTROL else DOWN
    net.appeal(question, *links, app=holder if before < 48 else "admin")
    return net.wait(question, seconds=220)


judge(side_by_side(case, HOURS), lambda q: q["status"] == "undetermined" or q["status"] == "final" and not q["paid"], "were ended by a link that came back")
