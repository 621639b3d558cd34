"""Policies with two thresholds share a hearing while a story is corrected. In the control, all have the claimant's threshold."""

import time

from kit.hearings import CONTROL, DAY, HOUR, MIDNIGHT, SITES, Network, Story, World, article, ask_together, broken, closed, example, port_params, show, sleep, verdict

world, net = World(), Network(4)
net.publish(example("port_closure", appeal_window="2s", patience="60s"))
began, TRIES = MIDNIGHT - 10 * DAY + 6 * HOUR, 3  # A batch may be split over two blocks.


def book(name, neighbours, own):
    """Seven neighbours, and then the two policies that are watched."""
    thresholds = [own if CONTROL else neighbours] * 7 + [own] * 2
    for i, threshold in enumerate(thresholds):
        net.policy("port_closure", "%s-%d" % (name, i), port_params(threshold))
    return [("%s-%d" % (name, i), {"incident": name}) for i in range(len(thresholds))]


def lost(claims, name):
    ended = [net.wait(claim, "final", 120) for claim in claims]
    if any(q["status"] not in ("final", "undetermined") for q in ended):
        broken("a claim has not ended")
    unpaid = [q for q in ended if q["paid"] != 5000]
    show(net, name, (unpaid or ended)[0]["id"])
    return len(unpaid)


plain = [book("gale%d" % n, 48, 24) for n in range(TRIES)]
away = [book("storm%d" % n, 24, 48) for n in range(TRIES)]

# 1. All validators are up. 40 hours is corrected to 55, and two validators get the old copy for 8 s more. Both figures pay at 24.
claims = []
for n, rows in enumerate(plain):
    fresh = time.time() + 8
    for site in SITES:
        world.pages["%s/port/kessa/gale%d" % (site, n)] = lambda reader, fresh=fresh: article(closed(began, 40 if reader < 2 and time.time() < fresh else 55))
    claims += ask_together(net, *rows)[-2:]
first = lost(claims, "threshold 24, beside policies of 48:")

# 2. One validator is down. The beginning and the hours are corrected once, between two seats' reads and the third's.
net.lose(3)
claims = []
sleep(3)
for n, rows in enumerate(away):
    story = Story(world, "storm%d" % n, [article(closed(began, 47.5))] * 3)
    story.expect_correction([0, 1])
    claims += ask_together(net, *rows)[-2:]
    story.correct(net, claims[-1], [article(closed(began + HOUR, 48.5))] * 3)
second = lost(claims, "threshold 48, beside policies of 24:")
verdict(first + second == 0, "true claims that ended undetermined: %d of %d with all validators up, and %d of %d with one down" % (first, 2 * TRIES, second, 2 * TRIES))
