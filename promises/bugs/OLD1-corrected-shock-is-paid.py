#!/usr/bin/env python3
"""A 7.1 is accepted, and corrected to 2. The feed also has an aftershock of 3, and a 4 from after the claim. The control lacks that 4."""

from kit.old import BEGAN, CONTROL, DAY, HOUR, Network, T0, World, article, closed, example, feed, judge, quake_terms, report_terms, shock, shocks, side_by_side, sites_of, sleep, time, was_paid

world, net = World(), Network()
net.publish(example("earthquake_cover", appeal_window="10s", patience="30s"))
net.publish(example("port_reports", appeal_window="10s", patience="30s"))


def in_prose():
    """The papers correct a closure, and the payer links that. They also report a new closure, from after the claim."""
    sites = sites_of("prose")
    for site in sites:
        world.pages[site + "/feed.xml"] = feed(site, (site + "/news/1/kessa", BEGAN + 3 * DAY))
        world.pages[site + "/news/1/kessa"] = article(closed(BEGAN, 55), BEGAN + 3 * DAY)
    net.policy("port_reports", "prose", report_terms(sites))
    net.accepted(question := net.ask("prose"), 1000)
    sleep(4)
    now = time.time()
    for site in sites:
        world.pages[site + "/news/2/kessa"] = article("Correction: our report was wrong. " + closed(BEGAN, 31), now - 2)
        world.pages[site + "/news/3/kessa"] = article(closed(now, 0), now)
        world.pages[site + "/feed.xml"] = feed(site, *[(site + "/news/3/kessa", now)] * (not CONTROL), (site + "/news/2/kessa", now - 2), (site + "/news/1/kessa", BEGAN + 3 * DAY))
    net.appeal(question, *[site + "/news/2/kessa" for site in sites])
    return net.wait(question)


def case(name):
    if name == "prose":
        return in_prose()
    url, began = "http://%s.example/month.geojson" % name, T0 - (2 if name == "note-recent" else 8) * DAY
    far = shock("far", 4, T0 - 20 * DAY, lon=10)
    world.pages[url] = shocks(shock("main", 7.1, began), far)
    net.policy("earthquake_cover", name, quake_terms(url))
    net.accepted(question := net.ask(name), 1000)
    sleep(3)
    late = [] if CONTROL else [shock("late", 4, time.time())]
    world.pages[url] = shocks(*late, shock("after", 3, began + HOUR), shock("main", 2, began), far)
    net.appeal(question)
    return net.wait(question)


judge(side_by_side(case, ["corrected", "prose", "note-recent"]), was_paid, "paid on a report that its source had corrected")
