#!/usr/bin/env python3
import sys

try:
    from kit.vote import CONTROL, DAY, HOUR, MIDNIGHT, Network, World, article, brief, closed, example, feed, iso, verdict
except Exception as error:
    print("HARNESS FAILED:", error)
    sys.exit(2)

# The primary's feed is on a feed service's domain. In the control it is on the primary's own.
world, net = World(), Network()
began, sites = MIDNIGHT - 5 * DAY + 6 * HOUR, ["http://%s.example" % x for x in ("authority", "a", "b")]
for site, hours in zip(sites, (31, 55, 55)):
    world.pages[site + "/news/1/kessa"] = article(closed(began, hours), began + 3 * DAY)
    world.pages[site + "/feed.xml"] = feed(site, (site + "/news/1/kessa", began + 3 * DAY))
feeds = [site + "/feed.xml" for site in sites]
if not CONTROL:
    feeds[0] = "http://feed-service.example/authority.xml"
    world.pages[feeds[0]] = world.pages[sites[0] + "/feed.xml"]
net.publish(example("port_reports", primary="params.feeds[0]"), may_refuse=True)
status, raw = net.call(
    "POST",
    "/v1/contracts",
    {
        "template": "port_reports",
        "id": "kessa",
        "cover": {"from": iso(MIDNIGHT - 300 * DAY)},
        "params": {"feeds": feeds, "articles": [s + "/news/*/*" for s in sites], "port": "Kessa", "payout": 1000},
    },
)
if status == 422 and b"primary" in raw:
    verdict(True, "the policy is refused: " + raw.decode().strip())
q = net.wait(net.ask("kessa"))
reads = sum("authority" in call[2] for call in world.calls)
verdict(q["paid"] == 0, "the primary says 31 hours, was read %d times, and the press say 55: %s" % (reads, brief(q)))
