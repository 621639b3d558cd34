#!/usr/bin/env python3
import sys

try:
    from kit.read import CONTROL, OPENED, REPORT, answered, award, check, finish, json, rss, told, try_market
except ImportError as why:
    print("HARNESS FAILED:", why)
    sys.exit(2)


def as_json(site):
    def item(title, path, day, has_url):
        return {"id": site + path, "title": title, "content_text": title, "date_published": day + "T12:00:00Z", **({"url": site + path} if has_url else {})}

    return {
        "news/opens.html": REPORT,
        "feed.json": json.dumps(
            {
                "version": "https://jsonfeed.org/version/1.1",
                "title": "News",
                "items": [item("Orvik bridge opens", "/news/opens", "2025-10-12", CONTROL), item("Cup final replayed", "/news/cup", "2025-09-01", True)],
            }
        ),
    }


def as_rss(site):
    link = "<link>%s/news/opens</link>" % site if CONTROL else ""
    flash = "<item><title>Orvik bridge opens</title>%s<description>%s</description><pubDate>Sun, 12 Oct 2025 12:00:00 GMT</pubDate></item>" % (link, OPENED)
    return {"news/opens.html": REPORT, "feed.xml": rss(("Cup final replayed", site + "/news/cup", "Mon, 01 Sep 2025 12:00:00 GMT")).replace("<item>", flash + "<item>", 1)}


for name, files, feed in [("an RSS item that is whole in itself", as_rss, "feed.xml"), ("a JSON Feed item whose id is its address", as_json, "feed.json")]:
    result = try_market(files, feed)
    check(award(result) == 900 or not CONTROL and not answered(result), "900 or no answer, for " + name, told(result))
finish()
