#!/usr/bin/env python3
"""Default settings, and sites with no Crawl-delay. After 15 s at one claim a second, 500 a second are sent for 20 s. Each has pages of its own.
The rate at which they end is then measured for a minute. In the control the burst is 20 a second."""

from kit.api import CONTROL, Net, SITES, article, asyncio, main, now, sleep


class Plain(Net):
    async def page(self, reader, url):
        return None if url.endswith("/robots.txt") else (200, "text/html", article(f"The port stayed open throughout. Filed under {url}."))

    async def model(self, reader, material):
        await sleep(0.5)
        return '{"answer": {"closed": false, "hours": 0}, "quote": "The port stayed open throughout"}'


async def work():
    async with Plain() as net:
        await net.enrol("acme")
        await net.post("acme", "/v1/templates", {"source": open("examples/port_closure.yaml").read()})
        params = {"place": "kessa", "threshold_hours": 48, "payout": 10, "cover": 1000, "sites": SITES}
        await net.post("acme", "/v1/templates/port_closure/contracts", {"contracts": [{"id": f"p{i}", "params": params} for i in range(500)]})
        jobs = []
        for n, (rows, pause) in enumerate([(1, 1)] * 15 + [(2 if CONTROL else 50, 0.1)] * 200):
            batch = [{"contract": f"p{(50 * n + i) % 500}", "key": f"k{n}-{i}", "args": {"incident": f"i{n}-{i}"}} for i in range(rows)]
            jobs.append(asyncio.ensure_future(net.call("acme", "POST", "/v1/questions", {"questions": batch}, node=n % 4)))
            await sleep(pause)
        await asyncio.gather(*jobs)
        before, began = (await net.call("acme", "GET", "/v1/questions/totals")).body, now()
        await sleep(60)
        after = (await net.call("acme", "GET", "/v1/questions/totals")).body
        rate = (before["pending"] - after["pending"]) / (now() - began)
        minutes = before["pending"] / rate / 60
        return minutes > 15, f"{before['pending']} claims were taken and pending, and {rate:.1f} are answered a second, so the last waits {minutes:.0f} minutes; the limit is 10"


main(work)
