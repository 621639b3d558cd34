#!/usr/bin/env python3
"""The papers say that the port closed today, and give no hour. The limit is then changed, and the holder claims. In the control it is not changed."""

from kit.old import CONTROL, LATEST, Network, T0, World, article, closed, closure_terms, example, iso, judge, side_by_side, sites_of, sleep

world, net = World(), Network()
net.publish(example("port_closure", appeal_window="1s", patience="30s"))
LIMITS = {"raised-from-100-to-1000": (100, 1000), "cut-from-5000-to-999": (5000, 999), "raised-from-999-to-1000": (999, 1000)}


def case(name):
    sites, (key, holder), (before, after) = sites_of(name), net.holder(), LIMITS[name]
    for site in sites:
        world.pages[site + LATEST] = article(closed(iso(T0)[:10], 9))
    net.policy("port_closure", name, closure_terms(sites, threshold_hours=6, cover=before), holder=key)
    if not CONTROL:
        net.ok("POST", "/v1/contracts/%s/amendments" % name, {"params": {"cover": after}})
    sleep(3)
    return {**net.wait(net.ask(name, app=holder)), "least": min(before, after)}


judge(side_by_side(case, LIMITS), lambda q: q["paid"] < q["least"], "paid less than is owed under either limit")
