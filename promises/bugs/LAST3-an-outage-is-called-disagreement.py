#!/usr/bin/env python3
"""A held appeal's link comes back, and a site that could decide it stays down. The control's link loads at once, so there is no hold."""
import os
import sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "kit"))
from kit import CONTROL, DAY, DOWN, Network, World, article, brief, broken, closed, example, feed, iso, say, verdict
from liars import A, B, BEGAN, C, N, feed_policy, reports
from seats import accepted, held

world = World()
net, pages, link = Network(N, ["link_hold=6s"]), world.pages, A + "/news/2/kessa"
net.publish(example("port_reports", patience="15s"))
reports(world, A, 60), reports(world, B, 60)
pages[C + "/feed.xml"] = feed(C)
feed_policy(net, "p", [A, B, C])
q = accepted(net, "p", {"day": iso(BEGAN)[:10]})
later = {C + "/feed.xml": DOWN, link: article(closed(BEGAN, 10), BEGAN + 4 * DAY)}
pages.update(later if CONTROL else {link: DOWN})
net.appeal(q, link)
if not CONTROL:
    held(net, q)
    pages.update(later)
end = net.wait(q)
if end["status"] == "accepted":
    broken("it did not end")
say("verify:", net.verify(q)[1][-170:])
verdict(end.get("cause") != "disagreement", brief(end))
