"""One site of three is down, and cannot change the payment. The other two are corrected while the seats read."""

import time

from kit.hearings import CONTROL, DAY, DOWN, HOUR, MIDNIGHT, Network, Story, World, article, broken, closed, example, port_params, show, verdict

world, net = World(), Network(4)
net.publish(example("port_closure", appeal_window="8s"))  # The patience is the default hour.
for name in "first", "appealed", "fresh":
    net.policy("port_closure", name, port_params(48))


def pages(one, other, days_ago=10):
    began = MIDNIGHT - days_ago * DAY + 6 * HOUR
    return [article(closed(began, one)), article(closed(began, other)), DOWN]


def across_a_correction(story, begin, appeal=0):
    """Two seats read 53 and 54 hours, and two read 60 and 61. In the control all four read 60 and 61."""
    if CONTROL:
        story.said = pages(60, 61)
        return begin()
    story.expect_correction([0, 1])
    question = begin()
    story.correct(net, question, pages(60, 61), appeal)
    return question


gale, storm = Story(world, "gale", pages(53, 54)), Story(world, "storm", pages(53, 54))
Story(world, "fog", pages(70, 71, days_ago=30))
first = across_a_correction(gale, lambda: net.ask("first", {"incident": "gale"}))

appealed = net.ask("appealed", {"incident": "storm"})
if net.wait(appealed, "accepted", 40)["status"] != "accepted":
    broken("the claim was not accepted without the third site")
across_a_correction(storm, lambda: net.appeal(appealed) and appealed, appeal=1)
behind = net.ask("appealed", {"incident": "fog"})

# The pages never change again. A new claim shows that they settle the matter without the third site.
if net.wait(net.ask("fresh", {"incident": "gale"}), "final", 60)["paid"] != 5000:
    broken("a new claim on the same pages was not paid")
until, stuck = time.time() + 40, []
for name, question in ("the first hearing", first), ("the appeal", appealed), ("the claim behind the appeal", behind):
    net.wait(question, "final", max(until - time.time(), 2))
    q = show(net, name + ":", question)
    if q["paid"] != 5000:
        stuck.append(name + (" (parked for %s until %s)" % (q["parked"]["for"], q["parked"]["until"][11:16]) if q.get("parked") else ""))
if stuck and not any("parked" in name for name in stuck):
    broken("claims are open, but none is parked")
verdict(not stuck, "a new claim on the same pages is paid, while these wait for a site that cannot change the payment: " + ", ".join(stuck) if stuck else "all three claims are paid")
