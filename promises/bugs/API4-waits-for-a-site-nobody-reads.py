#!/usr/bin/env python3
"""examples/port_reports.yaml, with a patience of 40 s in place of an hour. Three healthy sites all say "more than 24 hours", and the threshold is 48.
In the control they say "24 hours". A second policy has the same template without `combine`."""

import os
from kit.api import CONTROL, Net, SITES, iso, main, now, re
import book

TEMPLATE = open("examples/port_reports.yaml").read() + f"\npatience: {os.environ.get('PATIENCE', '40s')}\n"
SAID = "24 hours" if CONTROL else "more than 24 hours"


async def work():
    async with Net(int(os.environ.get("VALIDATORS", 4))) as net:
        began = iso(now() - 30 * 3600)
        for site in SITES:
            url = site + "/news/1/kessa"
            net.report(url, {"closed": True, "began": began, "hours": SAID}, f"The port of Kessa has been closed from {began} for {SAID}")
            status, kind, page = net.pages[url]
            net.pages[url] = status, kind, page.replace("</head>", f'<meta property="article:published_time" content="{iso(now() - 600)}"></head>')
            net.pages[site + "/feed.xml"] = 200, *book.feed(site, [(url, now() - 600), (site + "/news/0/old", now() - 40 * 86400)])
        await net.enrol("acme")
        params = {"feeds": [site + "/feed.xml" for site in SITES], "articles": ["/news/*/*"], "port": "Kessa", "payout": 1000}
        for name, source in ("port_reports", TEMPLATE), ("uncombined", re.sub(r"\ncombine:\n.*\n", "\n", TEMPLATE).replace("name: port_reports", "name: uncombined")):
            await net.post("acme", "/v1/templates", {"source": source})
            await net.post("acme", "/v1/contracts", {"template": name, "id": name, "params": params, "cover": {"from": "2025-01-01T00:00:00Z"}})
        asked = now()
        without = await net.decide("acme", "uncombined")
        net.say("without combine:", without["status"], without.get("answer"), without.get("note"), f"after {now() - asked:.0f} s")
        assert without["status"] == "final" and "hours" in without["answer"], without
        asked = now()
        q = await net.decide("acme", "port_reports", seconds=200)
        net.say("as shipped:", {k: q[k] for k in ("status", "answer", "note", "cause", "parked") if k in q})
        return q["status"] != "final", f'three healthy sites say "{SAID}": {q["status"]} after {now() - asked:.0f} s; {q.get("reason") or q.get("answer")}'


main(work)
