#!/usr/bin/env python3
"""The papers say that the port closed today, and give no hour. The payer sees that, and changes the policy. The holder then claims. In the control nothing is changed."""

from kit.old import CONTROL, LATEST, Network, T0, World, article, closed, closure_terms, example, iso, judge, say, side_by_side, sites_of, sleep

world, net = World(), Network()
net.publish(example("port_closure", appeal_window="1s", patience="30s"))
CHANGES = {
    "cancel": ("cancellations", {}),
    "payout-to-1": ("amendments", {"params": {"payout": 1}}),
    "threshold-up": ("amendments", {"params": {"threshold_hours": 500}}),
    "move-keep": ("moves", {"params": {"sites": sites_of("empty")}, "earlier": "keep"}),
    "move-offer": ("moves", {"params": {"sites": sites_of("empty")}}),
    "cancel-and-appeal": ("cancellations", {}),
}


def case(name):
    sites, (key, holder) = sites_of(name), net.holder()
    for site in sites:
        world.pages[site + LATEST] = article(closed(iso(T0)[:10], 9))
    net.policy("slow" if "appeal" in name else "port_closure", name, closure_terms(sites, threshold_hours=6), holder=key)
    if "appeal" in name:
        net.accepted(question := net.ask(name, app=holder), 1000)
    if not CONTROL:
        status, raw = net.call("POST", "/v1/contracts/%s/%s" % (name, CHANGES[name][0]), CHANGES[name][1])
        say(name, "the change got", status, raw.decode()[:200] * (status > 299))
    sleep(3)
    if "appeal" in name:
        net.appeal(question)
    q = net.wait(question if "appeal" in name else net.ask(name, app=holder))
    sleep(6)  # The network may ask again, under the old edition.
    every = [net.wait(each["id"]) for each in net.ok("GET", "/v1/contracts/%s/questions" % name)["questions"]]
    return {**q, "paid": sum(each["paid"] for each in every), "reason": "; ".join(each.get("reason", "") for each in every)}


net.publish(example("port_closure", appeal_window="10s", patience="30s").replace("name: port_closure", "name: slow"))
judge(side_by_side(case, CHANGES), lambda q: q["paid"] != 1000, "escaped a loss that had been reported before the change")
