#!/usr/bin/env python3
"""A site that validators have just read gives 404 for 10 s, as a claim is first heard. Nobody appeals. In the control it gives 503."""

from kit.old import BEGAN, CONTROL, DOWN, GONE, LATEST, Network, World, article, brief, broken, closed, closure_terms, example, judge, say, side_by_side, sites_of, time, was_paid

world, net = World(), Network()
net.publish(example("port_closure", max_age="0s").replace("quorum: majority", "quorum: 2"))
net.publish(
    example("port_closure", max_age="0s", primary='params.sites[0] + "/port/" + params.place + "/" + args.incident')
    .replace("quorum: majority", "quorum: 2")
    .replace("name: port_closure", "name: official")
)


def case(name):
    template, hours = ("official", [31, 55, 55]) if name == "primary" else ("port_closure", [31, 31, 55, 55])
    sites = sites_of(name, len(hours))
    for site, said in zip(sites, hours):
        world.pages[site + LATEST] = article(closed(BEGAN, said))
    net.policy(template, name, closure_terms(sites))
    if (q := net.wait(net.ask(name)))["paid"]:
        broken("it paid with no fault")
    say(name, "before the fault:", brief(q))
    back = time.time() + 10
    world.pages[sites[0] + LATEST] = lambda reader: article(closed(BEGAN, 31)) if time.time() > back else DOWN if CONTROL else GONE
    return net.wait(net.ask(name))


judge(side_by_side(case, ["primary", "two-against-two"]), was_paid, "paid a claim that had just been refused on the same pages")
