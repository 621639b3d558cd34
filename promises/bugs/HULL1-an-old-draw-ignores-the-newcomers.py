"""A claim and an appeal wait in a quarantine while four validators become seven. Two of the seven then stop, which is under a third.

In the control the claim and the appeal come after the change. The same two stop.
"""

import time

from kit.hearings import CONTROL, DAY, DOWN, MIDNIGHT, Network, Story, World, article, broken, closed, example, port_params, say, show, verdict

world, net = World(), Network(4)
net.publish(example("port_closure", appeal_window="15s", patience="45s"))
report = [article(closed(MIDNIGHT - 10 * DAY, 53))] * 3
gale = Story(world, "gale", report)
for name in "claimed", "appealed", "fresh":
    net.policy("port_closure", name, port_params(48))
if CONTROL:
    net.grow([4]), net.grow([5, 6])

appealed = net.ask("appealed", {"incident": "gale"})
if net.wait(appealed, "accepted", 40).get("award") != 5000:
    broken("the first claim was not accepted")
gale.said = [DOWN] * 3  # for a few seconds, so that both hearings are open when the orders come
net.appeal(appealed)
claimed = net.ask("claimed", {"incident": "gale"})
for name in "claimed", "appealed":
    net.order("quarantine", name)
gale.said = report
if not CONTROL:
    net.grow([4]), net.grow([5, 6])
net.lose(2), net.lose(3)
for name in "claimed", "appealed":
    net.order("release", name)
released = time.time()
say("five of seven run, the sites are up, and both policies are released")

if net.wait(net.ask("fresh", {"incident": "gale"}), "accepted", 40).get("award") != 5000:
    broken("a new claim was not accepted")
say("a new claim on the same pages is accepted after %.0f s" % (time.time() - released))
ends = [net.wait(q, "final", 100) for q in (claimed, appealed)]
show(net, "the open claim", claimed), show(net, "the appealed claim", appealed)
verdict(
    all(q["status"] == "final" and q["paid"] == 5000 for q in ends),
    "with five of seven running, the open claim is %s, and the appealed one is %s, %.0f s after the release" % (ends[0]["status"], ends[1]["status"], time.time() - released),
)
