#!/usr/bin/env python3
"""Nothing has happened, and a holder claims. The policy is cancelled. The port closes after that, and the papers give only the day. The holder appeals. In the control it claims only then."""

from kit.old import CONTROL, DAY, LATEST, Network, T0, World, article, brief, closed, closure_terms, example, iso, judge, say, side_by_side, sites_of, sleep, time

world, net = World(), Network()
net.publish(example("port_closure", appeal_window="20s", max_age="0s"))


def case(name):
    sites, (key, holder), ends = sites_of(name), net.holder(), time.time() + 8
    for id in name, name + "-twin":
        net.policy("port_closure", id, closure_terms(sites, threshold_hours=0), holder=key, cover={"from": iso(T0 - 300 * DAY), "until": iso(ends if "expired" in name else T0 + 99 * DAY)})
    if not CONTROL:
        net.accepted(question := net.ask(name, app=holder), 0)
    for id in [name, name + "-twin"] * (name == "cancelled"):
        net.ok("POST", "/v1/contracts/%s/cancellations" % id, {})
    sleep(max(2, ends + 4 - time.time()))
    began = time.time()
    sleep(4)
    world.pages.update({site + LATEST: article(closed(iso(began)[:10], 0.001)) for site in sites})
    if CONTROL:
        question = net.ask(name, app=holder)
    else:
        net.appeal(question, app=holder)
    q = net.wait(question)
    world.pages.update({site + LATEST: article(closed(began, 0.001)) for site in sites})
    say(name, "a twin policy, once the papers give the hour:", brief(truth := net.wait(net.ask(name + "-twin"), "accepted")))
    return {**q, "owed": truth.get("award", 0)}


judge(side_by_side(case, ["cancelled", "note-expired"]), lambda q: q["paid"] > q["owed"], "paid a closure that began after both the claim and the end of cover")
