#!/usr/bin/env python3
"""The recipe who_won, after its deadline. The official page says that the candidate won, and gives 404 for 10 s as the question is heard. In the control it gives 503."""

from kit.old import BEGAN, CONTROL, DAY, DOWN, GONE, Network, SILENT, World, article, brief, feed, iso, re, say, sites_of, sleep, time, verdict

world, net = World(), Network()
net.publish(next(b for b in re.findall(r"```yaml\n(.*?)```", open("docs/RECIPES.md").read(), re.S) if b.startswith("name: who_won")))
WON, sites, back = "Ada Tarn was declared the winner at %s" % iso(BEGAN), sites_of("paper", 2), time.time() + 10
world.reads = lambda reader, page: {"answer": {"won": True, "declared": iso(BEGAN)}, "quote": WON} if WON in page else SILENT
world.pages["http://official.example/result"] = lambda reader: article(WON, title="Result") if time.time() > back else DOWN if CONTROL else GONE
for site in sites:
    world.pages[site + "/feed.xml"] = feed(site)
net.policy(
    "who_won",
    "market",
    {
        "official": "http://official.example/result",
        "feeds": [site + "/feed.xml" for site in sites],
        "articles": ["/news/*/*"],
        "contest": "The election of the harbour board.",
        "words": ["Tarn"],
        "opens": iso(BEGAN - 9 * DAY)[:10],
        "closes": iso(BEGAN + DAY),
        "candidate": "Ada Tarn",
    },
)
say("first:", brief(first := net.wait(net.ask("market"))))
sleep(max(0, back - time.time()) + 6)
say("again:", brief(again := net.wait(net.ask("market"))))
verdict(first["paid"] + again["paid"] == 100, "the candidate won, and the market has paid %d of 100; asked again, it gives %s" % (first["paid"] + again["paid"], brief(again)))
