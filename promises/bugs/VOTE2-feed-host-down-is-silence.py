#!/usr/bin/env python3
"""Two papers' feeds are on one feed service, which gives 503 for ten seconds. In the control it stays up."""

from kit.vote import CONTROL, DAY, DOWN, HOUR, MIDNIGHT, Network, SILENT, World, article, brief, example, feed, iso, say, sleep, time, verdict

world, net = World(), Network()
at = MIDNIGHT - 20 * DAY + 10 * HOUR
opened = "The Orvik bridge opened to traffic at %s." % iso(at)
world.reads = lambda reader, page: {"answer": {"happened": True, "when": iso(at)}, "quote": opened} if opened in page else SILENT
feeds = {"http://a.example": "http://feeds.example/a.xml", "http://b.example": "http://feeds.example/b.xml", "http://c.example": "http://c.example/feed.xml"}
for site in "http://a.example", "http://b.example":
    listing = feed(site, (site + "/news/1/orvik", at + HOUR, "Orvik bridge opens"))
    world.pages[feeds[site]] = lambda reader, listing=listing: DOWN if time.time() < back else listing
    world.pages[site + "/news/1/orvik"] = article(opened, at + HOUR, title="Orvik bridge opens")
world.pages[feeds["http://c.example"]] = feed("http://c.example")
net.publish(example("event_market"))
net.policy(
    "event_market",
    "bridge",
    {
        "feeds": list(feeds.values()),
        "articles": [site + "/news/*/*" for site in feeds],
        "event": "The Orvik bridge opens to traffic.",
        "words": ["Orvik"],
        "opens": iso(at - 10 * DAY)[:10],
        "closes": iso(at + 10 * DAY)[:10],
        "pot": 900,
    },
)

back = time.time() + (0 if CONTROL else 10)
first = net.wait(net.ask("bridge"))
say("first question:", brief(first))
sleep(max(back - time.time(), 0))
again = net.wait(net.ask("bridge"))
say("asked again, with the service back:", brief(again))
winner = net.ok("GET", "/v1/contracts/bridge")["state"]["winner"]
paid = first["paid"] + again["paid"]
verdict(winner == "yes" and paid == 900, "two papers report that the bridge opened; the market's winner is %r, and %d of 900 was paid" % (winner, paid))
