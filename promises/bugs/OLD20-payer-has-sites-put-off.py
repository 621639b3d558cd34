#!/usr/bin/env python3
"""Each site has a search that answers 429, for a day. The payer points a policy of its own at those. In the control it does not."""

from kit.old import BEGAN, CONTROL, LATEST, Network, World, article, closed, closure_terms, example, judge, side_by_side, sites_of, sleep

world, net = World(), Network()
net.publish(example("port_closure", appeal_window="15s", patience="20s"))
net.enrol("sponsor")


def case(name):
    sites, (key, holder) = sites_of(name), net.holder()
    net.enrol(payer := "payer-" + name)
    for site in sites:
        world.pages[site + LATEST] = article(closed(BEGAN, 55))
        world.pages[site + "/search" + LATEST] = 429, {"Retry-After": "86400"}, "slow down"
    net.policy("port_closure", name, closure_terms(sites), app=payer, holder=key)
    net.policy("port_closure", name + "-junk", closure_terms([site + "/search" for site in sites]), app=payer)
    asker = holder
    if "sponsor" in name:
        net.ok("POST", "/v1/keys", {"name": name, "public_key": key, "scopes": ["ask"]}, app="sponsor")
        asker += "_sponsor"
    if "appeal" in name:
        net.accepted(question := net.ask(name, app=asker), 1000, app=holder)
    if not CONTROL:
        net.ask(name + "-junk", app=payer)
    sleep(5)
    if "appeal" in name:
        net.appeal(question, app=payer)
    return net.wait(question if "appeal" in name else net.ask(name, app=asker), seconds=120, app=holder)


judge(side_by_side(case, ["claim", "appeal", "sponsored-claim", "sponsored-appeal"]), lambda q: not q["paid"], "were not paid, though every page of the claim was up")
