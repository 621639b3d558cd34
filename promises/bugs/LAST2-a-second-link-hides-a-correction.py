#!/usr/bin/env python3
"""A held appeal's link comes back, while another link of its site stays dead and a third site is down. The control has no outage."""
import os
import sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "kit"))
from kit import CONTROL, DAY, DOWN, Network, World, article, brief, broken, closed, example, feed, iso, say, sleep, verdict
from liars import BEGAN, N, feed_policy, reports
from seats import accepted, held
from concurrent.futures import ThreadPoolExecutor

world = World()
net, pages = Network(N, ["link_hold=25s", "appeal_window=8s"]), world.pages
net.publish(example("port_reports", patience="20s"))


def story(name, hours):
    a, b, c = ("http://%s-%s.example" % (site, name) for site in "abc")
    reports(world, a, hours), reports(world, b, hours)
    pages[c + "/feed.xml"] = feed(c)
    if hours == 10:
        reports(world, c, 60)
    link, dead = a + "/news/2/kessa", a + "/news/3/kessa"
    feed_policy(net, name, [a, b, c])
    q = accepted(net, name, {"day": iso(BEGAN)[:10]}, 1000 * (hours > 48))
    pages[link] = pages[dead] = DOWN
    net.appeal(q, link, dead)
    sleep(3)
    held(net, q)
    if not CONTROL:
        pages[c + "/feed.xml"] = DOWN
    pages[link] = article(closed(BEGAN, 70 - hours) + " A correction for %s." % name, BEGAN + 4 * DAY)
    end = net.wait(q, seconds=150)
    readers = {reader for _, reader, _, page in world.calls if "correction for %s." % name in page}
    say(name, "- validators that read the correction:", len(readers), brief(end))
    if end["status"] == "accepted":
        broken("it did not end")
    return end["status"] == "final" and end["paid"] != 1000 * (hours < 48) and "%s paid %d" % (name, end["paid"])


wrong = [w for w in ThreadPoolExecutor(3).map(story, ("false-claim", "true-claim"), (60, 10)) if w]
verdict(not wrong, "final against a correction that had loaded: %s" % (", ".join(wrong) or "none"))
