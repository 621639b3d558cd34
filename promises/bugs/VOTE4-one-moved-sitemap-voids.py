#!/usr/bin/env python3
"""One paper of three has moved to a new domain, and its index of sitemaps redirects there. In the control it has not moved."""

from kit.vote import CONTROL, DAY, HOUR, MIDNIGHT, Network, World, article, brief, broken, closed, example, feed, json, redirect, say, slowly, verdict

world, net = World(), Network()
began = MIDNIGHT - 6 * DAY + 6 * HOUR
a, b, c, moved = ["http://%s.example" % name for name in ("a", "b", "c", "c-news")]
XML = '<?xml version="1.0"?><%s xmlns="http://www.sitemaps.org/schemas/sitemap/0.9"><%s><loc>%s</loc></%s></%s>'
for site in a, b, c, moved:
    world.pages[site + "/news/1/kessa"] = slowly(0.3, article(closed(began, 55), began + 3 * DAY))
    world.pages[site + "/feed.xml"] = feed(site, (site + "/news/1/kessa", began + 3 * DAY))
    world.pages[site + "/sitemap.xml"] = 200, {"Content-Type": "application/xml"}, XML % ("sitemapindex", "sitemap", site + "/part1.xml", "sitemap", "sitemapindex")
    world.pages[site + "/part1.xml"] = 200, {"Content-Type": "application/xml"}, XML % ("urlset", "url", site + "/news/1/kessa", "url", "urlset")
net.publish(example("port_reports", appeal_window="10s"))
net.policy("port_reports", "kessa", {"feeds": [a + "/feed.xml", b + "/feed.xml", c + "/sitemap.xml"], "articles": ["/news/*/*"], "port": "Kessa", "payout": 1000})

question = net.ask("kessa")
if (q := net.wait(question, "accepted")).get("award") != 1000:
    broken("the first answer did not pay: " + brief(q))
if not CONTROL:
    world.pages[c + "/sitemap.xml"] = redirect(moved + "/sitemap.xml")
net.appeal(question)
first = net.wait(question)
say("the accepted payout, after an appeal:", brief(first))
again = net.wait(net.ask("kessa"))
say("a new claim:", brief(again))
verdict(first.get("award") == again.get("award") == 1000, "every page says 55 hours; the appeal found %s, and a new claim %s" % (json.dumps(first.get("answer")), json.dumps(again.get("answer"))))
