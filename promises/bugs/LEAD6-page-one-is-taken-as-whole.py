#!/usr/bin/env python3
import sys

try:
    from kit.vote import CONTROL, DAY, HOUR, MIDNIGHT, Network, SILENT, T0, World, article, brief, example, feed, iso, verdict
except Exception as error:
    print("HARNESS FAILED:", error)
    sys.exit(2)

# Three papers report the opening on page 2 of an article. In the control the article has one page.
world, net = World(), Network()
opened, sites = MIDNIGHT - 20 * DAY + 10 * HOUR, ["http://%s.example" % x for x in "abc"]
lead, news = "The Orvik bridge was eleven years in the making, and its story begins with a ferry.", "The Orvik bridge opened to traffic at %s." % iso(opened)
world.reads = lambda reader, page: {"answer": {"happened": True, "when": iso(opened)}, "quote": news} if news in page else SILENT
for site in sites:
    url, title = site + "/news/orvik-bridge", "The long road to the Orvik bridge"
    world.pages[site + "/feed.xml"] = feed(site, (url, opened + HOUR, title))
    status, headers, html = article(lead + " " + news * CONTROL, opened + HOUR, title=title)
    if not CONTROL:
        html = html.replace("</head>", '<link rel="next" href="?page=2"></head>').replace(
            "</article>", '<nav class="pagination">Page 1 of 2 <a rel="next" href="?page=2">Next page</a></nav></article>'
        )
        world.pages[url + "?page=2"] = article(news, opened + HOUR, title=title)
    world.pages[url] = status, headers, html
net.publish(example("event_market", patience="15s"))
net.policy(
    "event_market",
    "bridge",
    {
        "feeds": [s + "/feed.xml" for s in sites],
        "articles": ["/news/*"],
        "event": "The Orvik bridge opens to traffic.",
        "words": ["Orvik", "bridge"],
        "opens": iso(T0 - 40 * DAY)[:10],
        "closes": iso(T0 - 10 * DAY)[:10],
        "pot": 900,
    },
)
q = net.wait(net.ask("bridge"))
winner = net.ok("GET", "/v1/contracts/bridge")["state"]["winner"]
verdict(winner != "no", "page 2 was fetched %d times; the market's winner is %r: %s" % (sum("page=2" in f[2] for f in world.fetched), winner, brief(q)))
