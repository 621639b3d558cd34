#!/usr/bin/env python3
"""A rival watches two ports of four, every 5 s and every 12 s. A spy watches all four once a week, and reads only its own list. In the control nobody else watches."""

from kit.old import BEGAN, CONTROL, LATEST, Network, World, article, closed, closure_terms, example, sites_of, sleep, time, verdict

world, net = World(), Network()
net.publish(example("port_closure", appeal_window="1s"))
for app in "rival", "spy":
    net.enrol(app)
for name, every in ("north", "5s"), ("south", "12s"), ("east", None), ("west", None):
    for site in sites_of(name):
        world.pages[site + LATEST] = article(closed(BEGAN, 20))
    if every and not CONTROL:
        net.policy("port_closure", "rival-" + name, closure_terms(sites_of(name)), app="rival", watch={"every": every})
sleep(20)
for name in "north", "south", "east", "west":
    net.policy("port_closure", name, closure_terms(sites_of(name), threshold_hours=1), app="spy", watch={"every": "7d"})
seen, until = {}, time.time() + 40
while time.time() < until:
    for watch in net.ok("GET", "/v1/watches", app="spy")["watches"]:
        seen.setdefault(watch["some"][0], set()).update([watch["checked_at"][11:19]] if watch.get("checked_at") else [])
    sleep(1)
claimed = sorted(q["contract"] for q in net.ok("GET", "/v1/questions", app="spy")["questions"])
verdict(not claimed and all(len(times) < 3 for times in seen.values()), "in 40 s, a weekly watcher had claims on %s, and saw these checks: %s" % (
    claimed, {name: sorted(times) for name, times in seen.items()}))
