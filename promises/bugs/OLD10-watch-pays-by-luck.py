#!/usr/bin/env python3
"""Twelve watched ports were closed for 31 hours. A model misreads that as 55 three times in ten. Each page has a line that changes every 5 s. In the control it does not change."""

import os
from kit.old import BEGAN, CONTROL, LATEST, Network, World, article, brief, closed, closure_terms, example, re, reads_port, say, sites_of, sleep, time, verdict

import collections
import random

world, net = World(), Network(int(os.environ.get("VALIDATORS", 7)))
net.publish(example("port_closure", appeal_window="1s"))
WRONG, SECONDS, names, dice = float(os.environ.get("WRONG", 0.3)), int(os.environ.get("WATCH_FOR", 200)), ["p%d" % n for n in range(int(os.environ.get("POLICIES", 12)))], {}


def reads(reader, page):
    said = reads_port(reader, page)
    if m := re.search(r"Bulletin (\w+) number (\d+)", page):  # The first edition splits the validators.
        dice[reader, m[0]] = reader < net.n // 2 if m[2] == "0" else random.Random("%d %s" % (reader, m[0])).random() < WRONG
        said["answer"]["hours"] = 55 if dice[reader, m[0]] else 31
    return said


world.reads, start = reads, time.time() + 10
for name in names:
    for site in sites_of(name):
        world.pages[site + LATEST] = lambda reader, name=name: article(closed(BEGAN, 31) + " Bulletin %s number %d." % (name, 0 if CONTROL else max(0, time.time() - start) // 5))
    net.policy("port_closure", name, closure_terms(sites_of(name)), watch={"every": "5s"})
paid = set()
while time.time() < start + SECONDS and len(paid) < 4:
    sleep(3)
    for q in net.ok("GET", "/v1/questions?limit=1000")["questions"]:
        if q["paid"] and q["contract"] not in paid:
            paid.add(q["contract"])
            say(q["contract"], q["app"], brief(q))
lucky = [edition for edition, n in collections.Counter(edition for (_, edition), wrong in dice.copy().items() if wrong).items() if n >= 0.6 * net.n]
say("model calls on each lucky edition, of %d for one hearing:" % (3 * net.n), {edition: sum(edition + "." in call[3] for call in world.calls) for edition in lucky})
verdict(
    len(paid) < 2,
    "watches paid %d of %d policies in %d s, though %d of %d readings said that nothing was owed" % (len(paid), len(names), time.time() - start, list(dice.values()).count(False), len(dice)),
)
