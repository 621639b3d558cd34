"""A claim waits 20 s for its turn. As it is first read, the sites go from 53 to 60 hours, and two of four validators get the old copy for 8 s more.

Both figures pay. In the control nothing waits. With WAIT=quarantine, that causes the wait, and the settings are the defaults.
With WAIT=appeal, an accepted claim is appealed during the quarantine.
"""

import os
import threading
import time

from kit.hearings import CONTROL, DAY, DOWN, HOUR, MIDNIGHT, SITES, Network, Story, World, article, closed, example, port_params, reads_port, show, sleep, verdict

BY_QUEUE = "WAIT" not in os.environ
world, net = World(), Network(4, sets=["steering.most_live=1"] * BY_QUEUE)  # Four hearings at once stand for a story's 600.
net.publish(example("port_closure", appeal_window="15s"))
began, free = MIDNIGHT - 10 * DAY + 6 * HOUR, threading.Event()
old, new = article(closed(began, 53)), article(closed(began, 60))


def reads(reader, page):
    if "for 11 hours" in page:
        free.wait(60)
    return reads_port(reader, page)


def update_when_read(name):
    first = []

    def serve(reader):
        first.append(time.time())
        return old if reader < 2 and time.time() < first[0] + 8 else new

    for site in SITES:
        world.pages["%s/port/kessa/%s" % (site, name)] = serve
    return first


world.reads = reads
for name in "policy", "others":
    net.policy("port_closure", name, port_params(48))
if BY_QUEUE:
    for n in range(0 if CONTROL else 4):
        Story(world, "slow-%d" % n, [article(closed(began, 11))] * 3)
        net.ask("others", {"incident": "slow-%d" % n})
    sleep(2)
    read = update_when_read("gale")
    claim = net.ask("policy", {"incident": "gale"})
    sleep(0 if CONTROL else 20)
    free.set()
elif os.environ["WAIT"] == "appeal":
    Story(world, "gale", [old] * 3)
    claim = net.ask("policy", {"incident": "gale"})
    net.wait(claim, "accepted", 40)
    read = update_when_read("gale")
    if not CONTROL:
        net.order("quarantine", "policy")
    net.appeal(claim)
    if not CONTROL:
        sleep(20)
        read.clear()
        net.order("release", "policy")
else:
    gale = Story(world, "gale", [DOWN] * 3)
    if not CONTROL:
        claim = net.ask("policy", {"incident": "gale"})
        net.order("quarantine", "policy")
        sleep(20)
    read = update_when_read("gale")
    if CONTROL:
        claim = net.ask("policy", {"incident": "gale"})
    else:
        net.order("release", "policy")
q = net.wait(claim, "heard", 90)
after = time.time() - read[0]
show(net, "the claim", claim)
verdict(q.get("award") == 5000, "the claim is %s %.1f s after its pages were first read, with an hour of patience; they were alike for all after 8 s" % (q["status"], after))
