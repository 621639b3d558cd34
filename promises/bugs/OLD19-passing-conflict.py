#!/usr/bin/env python3
"""A true payout is appealed while its sites say 0, 31 and 70 hours, for 10 s. Then they say 0, 70 and 70. In the control they do so at once."""

from kit.old import BEGAN, CONTROL, LATEST, Network, World, article, brief, closed, closure_terms, example, judge, say, side_by_side, sites_of, sleep, time

world, net = World(), Network()
net.publish(example("port_closure", appeal_window="8s", max_age="0s"))


def case(name):
    sites = sites_of(name)
    world.pages.update(zip([site + LATEST for site in sites], [article("The port of Kessa stayed open throughout."), article(closed(BEGAN, 70)), article(closed(BEGAN, 70))]))
    net.policy("port_closure", name, closure_terms(sites))
    if name == "appeal":
        net.accepted(question := net.ask(name), 1000)
    back = time.time() + 10 * (not CONTROL)
    world.pages[sites[1] + LATEST] = lambda reader: article(closed(BEGAN, 70 if time.time() > back else 31))
    if name == "appeal":
        net.appeal(question)
    q = net.wait(question if name == "appeal" else net.ask(name), seconds=200)
    sleep(max(0, back - time.time()) + 1)
    say(name, "asked again:", brief(net.wait(net.ask(name))))
    return q


judge(side_by_side(case, ["first-answer", "appeal"]), lambda q: not q["paid"], "were voided by a conflict of 10 s")
