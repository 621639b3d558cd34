#!/usr/bin/env python3
"""The payer links three corrections. Four of seven validators read them, and three cannot load them. After 8 s the links give 404. In the control they stay as they were."""

import os
from kit.old import BEGAN, CONTROL, DAY, DOWN, GONE, Network, World, article, closed, example, feed, iso, judge, report_terms, say, side_by_side, sites_of, sleep, time, was_paid

world, net = World(), Network(7, ["link_hold=40s"])
net.publish(example("port_reports", appeal_window="8s", patience="60s"))


def case(name):
    sites = sites_of(name)
    for site in sites:
        world.pages[site + "/feed.xml"] = feed(site, (site + "/news/1/kessa", BEGAN + 3 * DAY))
        world.pages[site + "/news/1/kessa"] = article(closed(BEGAN, 55), BEGAN + 3 * DAY)
    net.policy("port_reports", name, report_terms(sites))
    net.accepted(question := net.ask(name, {"day": iso(BEGAN)[:10]}), 1000)
    sleep(1)
    links, goes = [site + "/news/2/kessa" for site in sites], time.time() + (1000 if CONTROL else 8)
    correction = article("Correction: our report was wrong. " + closed(BEGAN, 31), BEGAN + 5 * DAY)
    for url in links:
        world.pages[url] = lambda reader: {"then-404": GONE, "then-503": DOWN}[name] if time.time() > goes else correction if reader < 4 else DOWN
    net.appeal(question, *links)
    q = net.wait(question, seconds=240)
    say(name, "the correction was read by validators", sorted({call[1] for call in world.calls if name in call[2] and "Correction" in call[3]}))
    if os.environ.get("EXPLAIN"):
        say(net.cli("explain", question).stdout)
    return q


judge(side_by_side(case, ["then-404", "then-503"]), was_paid, "paid over a correction that most seats had read in that very appeal")
