#!/usr/bin/env python3
"""examples/port_reports.yaml. Three sites report 60 hours. One is www.SUFFIX, as www.gov.uk and www.gov.br are; here it is www.example.
The payer appeals with that site's own article, written without "www.". In the control the link keeps it."""

from kit.api import CONTROL, Net, iso, main, now
import book

TEMPLATE = open("examples/port_reports.yaml").read()
TRUSTED = ["http://www.example", "http://two.example", "http://three.example"]
LINK = ("http://www.example" if CONTROL else "http://example") + "/news/1/kessa"


async def work():
    async with Net() as net:
        began = iso(now() - 70 * 3600)
        for site in TRUSTED:
            url = site + "/news/1/kessa"
            net.report(url, {"closed": True, "began": began, "hours": 60}, f"The port of Kessa was closed from {began} for 60 hours")
            status, kind, page = net.pages[url]
            net.pages[url] = status, kind, page.replace("</head>", f'<meta property="article:published_time" content="{iso(now() - 600)}"></head>')
            net.pages[site + "/feed.xml"] = 200, *book.feed(site, [(url, now() - 600), (site + "/news/0/old", now() - 40 * 86400)])
        net.pages[LINK] = net.pages[TRUSTED[0] + "/news/1/kessa"]
        await net.enrol("acme")
        await net.post("acme", "/v1/templates", {"source": TEMPLATE})
        params = {"feeds": [site + "/feed.xml" for site in TRUSTED], "articles": ["/news/*/*"], "port": "Kessa", "payout": 1000}
        await net.post("acme", "/v1/templates/port_reports/contracts", {"contracts": [{"id": id, "params": params, "cover": {"from": "2025-01-01T00:00:00Z"}} for id in "pq"]})
        id = (await net.post("acme", "/v1/contracts/p/questions", {"args": {}}, "claim"))["id"]
        accepted = (await net.call("acme", "GET", f"/v1/questions/{id}?wait=accepted", timeout=40)).body
        assert accepted.get("award") == 1000, accepted
        appeal = await net.call("acme", "POST", f"/v1/questions/{id}/appeals", {"reason": "See this.", "links": [LINK]})
        assert appeal.code in (202, 422), appeal.raw
        appealed = await net.result("acme", id, 90)
        net.say("accepted with an award of 1000, and after the appeal:", {k: appealed.get(k) for k in ("status", "answer", "paid")})
        asked = await net.call("acme", "POST", "/v1/contracts/q/questions", {"args": {}, "links": [LINK]}, "linked")
        linked = await net.result("acme", asked.body["id"]) if asked.code != 422 else await net.decide("acme", "q")
        net.say("a first claim that brings the link:", {k: linked.get(k) for k in ("status", "answer", "paid")})
        return (appealed.get("paid"), linked.get("paid")) != (
            1000,
            1000,
        ), f"every page says 60 hours; with the link {LINK} the appealed claim was paid {appealed.get('paid')} and the new one {linked.get('paid')}, of 1000 each"


main(work)
