#!/usr/bin/env python3
"""A policy is renewed with no gap, on the same terms. The papers say that the port closed on that day, and give no hour. In the control the renewal starts in a month."""

from kit.old import CONTROL, DAY, LATEST, Network, T0, World, article, closed, closure_terms, example, feed, iso, judge, report_terms, side_by_side, sites_of, sleep, time

world, net = World(), Network()
for template in "port_closure", "port_reports":
    net.publish(example(template, appeal_window="1s", patience="30s"))


def case(name):
    sites, ends = sites_of(name), time.time() + (30 * DAY if CONTROL else 8)
    for site in sites:
        world.pages[site + LATEST] = world.pages[site + "/news/1/kessa"] = article(closed(iso(T0)[:10], 9), T0)
        world.pages[site + "/feed.xml"] = feed(site, (site + "/news/1/kessa", T0))
    template, terms = ("port_closure", closure_terms(sites)) if name == "with-a-limit" else ("port_reports", report_terms(sites))
    net.policy(template, name, {**terms, "threshold_hours": 6}, cover={"from": iso(T0 - 300 * DAY), "until": iso(ends)})
    net.ok("POST", "/v1/contracts/%s/renewals" % name, {"until": iso(T0 + 365 * DAY)})
    sleep(11)
    return net.wait(net.ask(name))


judge(side_by_side(case, ["with-a-limit", "no-limit-no-state"]), lambda q: q["paid"] != 1000, "paid nothing, though cover was unbroken and the terms were the same")
