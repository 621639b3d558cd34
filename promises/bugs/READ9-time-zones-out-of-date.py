#!/usr/bin/env python3
import sys

try:
    from kit.read import CONTROL, PAPERS, SILENT, article, award, check, example, finish, model, rss, told, try_case
except ImportError as why:
    print("HARNESS FAILED:", why)
    sys.exit(2)

# British Columbia has kept UTC-7 all year since 2026 (IANA 2026b). Yukon has done so since 2020.
zone = "America/Whitehorse" if CONTROL else "America/Vancouver"
# The market closed at 23:59:59 local time on 31 December 2026, which is 06:59:59 UTC. The bridge opened half an hour late.
late = "The Orvik bridge opened to traffic at 07:30 UTC on 1 January 2027."
pages = {}
for site in PAPERS:
    pages[site + "/news/opens.html"] = article("Orvik bridge opens", late, published="2027-01-01T09:00:00Z")
    pages[site + "/feed.xml"] = rss(
        ("Orvik bridge opens", "http://%s/news/opens" % site, "Fri, 01 Jan 2027 09:00:00 GMT"), ("Cup final replayed", "http://%s/news/cup" % site, "Tue, 01 Sep 2026 12:00:00 GMT")
    )
terms = {
    "feeds": ["http://%s/feed.xml" % site for site in PAPERS],
    "articles": ["/news/*"],
    "event": "The Orvik bridge opens to traffic.",
    "words": ["Orvik"],
    "opens": "2026-10-01",
    "closes": "2026-12-31",
    "zone": zone,
    "pot": 900,
}
reader = model(lambda page: {"answer": {"happened": True, "when": "2027-01-01T07:30:00Z"}, "quote": late} if late in page else SILENT)
result = try_case(example("event_market"), terms, pages, reader, asked="2027-01-05T12:00:00Z")
check(award(result) == 0, "0: in %s it was 00:30 on 1 January, after the close" % zone, told(result))
finish()
