"""Validators 0 to F-1 are the liars: the unchanged program, with a model and a web that their operator bends. N sets the size."""
import os
from kit import DAY, HOUR, MIDNIGHT, article, closed, feed, reads_port

N = int(os.environ.get("N", 4))
F = (N - 1) // 3
ODD = N - 1  # the honest validator that slips, where one does
BEGAN = MIDNIGHT - 6 * DAY + 6 * HOUR
A, B, C, D, E = ("http://%s.example" % name for name in "abcde")


def lies(reader):
    return reader < F


def either(is_first, first, second):
    return lambda reader: first if is_first(reader) else second


def reports(world, site, hours):
    world.pages[site + "/feed.xml"] = feed(site, (site + "/news/1/kessa", BEGAN + 3 * DAY))
    world.pages[site + "/news/1/kessa"] = article(closed(BEGAN, hours) + " Filed at %s." % site[7], BEGAN + 3 * DAY)


def feed_policy(net, name, sites, **more):
    net.policy("port_reports", name, {"feeds": [site + "/feed.xml" for site in sites], "articles": ["/news/*/*"], "port": "Kessa", "payout": 1000}, **more)


def misreads(page, hours):
    said = reads_port(0, page)
    return {**said, "answer": {**said["answer"], "hours": hours}}
