#!/usr/bin/env python3
"""A closure of today is reported and accepted while the cover runs. The cover then ends as booked, within the appeal window. In the control it ends in a month."""

from kit.old import CONTROL, DAY, LATEST, Network, T0, World, article, brief, broken, closed, closure_terms, example, iso, judge, say, side_by_side, sites_of, sleep, time

world, net = World(), Network()
net.publish(example("port_closure", appeal_window="25s"))


def case(name):
    sites, (key, holder), ends = sites_of(name), net.holder(), time.time() + 15
    world.pages.update({site + LATEST: article(closed(iso(T0)[:10], 9)) for site in sites})
    net.policy("port_closure", name, closure_terms(sites, threshold_hours=6), holder=key, cover={"from": iso(T0 - 300 * DAY), "until": iso(ends + 30 * DAY * CONTROL)})
    net.accepted(question := net.ask(name, app=holder), 1000)
    if time.time() > ends - 2:
        broken("it was accepted too late")
    sleep(ends + 2 - time.time())
    if name == "payer-appeals":
        net.appeal(question)
    say(name, "first:", brief(q := net.wait(question)))
    return q if q["paid"] else net.wait(net.ask(name, app=holder))


judge(side_by_side(case, ["nobody-appeals", "payer-appeals"]), lambda q: q["paid"] != 1000, "lost a closure that validators had seen before the cover ended")
