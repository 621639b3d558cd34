#!/usr/bin/env python3
import sys

try:
    from kit.read import CONTROL, REPORT, award, check, finish, rss, told, try_market
except ImportError as why:
    print("HARNESS FAILED:", why)
    sys.exit(2)


# A live page has one feed entry for each update. They differ only after the "#".
def files(site):
    other = site + ("/news/parking" if CONTROL else "/news/live#post-2")
    return {
        "news/live.html": REPORT,
        "feed.xml": rss(
            ("Council to raise parking charges in the town centre", other, "Sun, 12 Oct 2025 15:00:00 GMT"),
            ("Orvik bridge opens", site + "/news/live#post-1", "Sun, 12 Oct 2025 12:00:00 GMT"),
            ("Cup final replayed", site + "/news/cup", "Mon, 01 Sep 2025 12:00:00 GMT"),
        ),
    }


result = try_market(files)
check(award(result) == 900, "900: three feeds have the title 'Orvik bridge opens', and three pages report it", told(result))
finish()
