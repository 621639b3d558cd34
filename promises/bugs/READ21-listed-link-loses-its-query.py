#!/usr/bin/env python3
import sys

try:
    from kit.read import CONTROL, REPORT, article, award, check, finish, rss, told, try_market
except ImportError as why:
    print("HARNESS FAILED:", why)
    sys.exit(2)


# The site names each notice by a query. With no id, it shows its plain page of notices.
def files(site):
    items = [
        ("Orvik bridge opens", site + "/news/notice?id=71", "Sun, 12 Oct 2025 12:00:00 GMT"),
        ("Cup final replayed", site + ("/news/notice?id=70" if CONTROL else "/news/sport?id=70"), "Mon, 01 Sep 2025 12:00:00 GMT"),
    ]
    return {"feed.xml": rss(*items), "news/notice@id=71.html": REPORT, "news/notice.html": article("Notices", "Please choose a notice from the list, or use the search box to find one.")}


result = try_market(files)
check(award(result) == 900, "900: each feed links to /news/notice?id=71, which reports the opening", told(result))
finish()
