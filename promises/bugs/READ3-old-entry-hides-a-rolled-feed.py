#!/usr/bin/env python3
import sys

try:
    from kit.read import CONTROL, REPORT, answered, check, finish, rss, told, try_market
except ImportError as why:
    print("HARNESS FAILED:", why)
    sys.exit(2)


# The report of 12 October has left each feed. All that is left is from January, but for one standing item.
def files(site):
    items = [("Town news number %d" % n, site + "/news/town-%d" % n, "Sun, 04 Jan 2026 %02d:30:00 GMT" % (20 - n)) for n in range(8)]
    if not CONTROL:
        items.insert(4, ("Get our app for your phone", site + "/help/app", "Wed, 30 Apr 2025 14:04:00 GMT"))
    return {"feed.xml": rss(*items), "news/orvik-bridge-opens.html": REPORT}


result = try_market(files)
check(not answered(result), "no answer: the feeds hold one day of news, and cannot show silence since 1 October", told(result))
finish()
