#!/usr/bin/env python3
"""acme sends batches far past capacity, on default settings. `other` asks once a second on other sites. In the control acme asks once a second."""

import collections
import os
from kit.api import CONTROL, Net, article, asyncio, main, re, sleep

TEMPLATE = open("examples/port_closure.yaml").read()
SITES_OF_ACME, SECONDS, THINK = int(os.environ.get("SITES", 7)), int(os.environ.get("SECONDS_", 120)), float(os.environ.get("THINK", 2))


class Busy(Net):
    async def page(self, reader, url):
        if url.endswith("/robots.txt"):
            return 200, "text/plain", "User-agent: Tallyhall\nCrawl-delay: 0.004\n"
        return 200, "text/html", article(f"The port stayed open throughout. Filed under {url}.")

    async def model(self, reader, material):
        await sleep(THINK)
        return '{"answer": {"closed": false, "hours": 0}, "quote": "The port stayed open throughout"}'


async def work():
    async with Busy() as net:
        await net.enrol("acme"), await net.enrol("other")
        await net.post("acme", "/v1/templates", {"source": TEMPLATE})
        for app, sites in ("acme", SITES_OF_ACME), ("other", 3):
            params = {"place": "kessa", "threshold_hours": 48, "payout": 10, "cover": 1000, "sites": [f"http://{app}-{i}.example" for i in range(sites)]}
            await net.post(app, "/v1/templates/port_closure/contracts", {"contracts": [{"id": f"{app}-{i}", "params": params} for i in range(500)]})
        codes, why, taken, jobs = {}, collections.Counter(), 0, []

        async def flood(n, rows):
            nonlocal taken
            r = await net.call("acme", "POST", "/v1/questions", {"questions": [{"contract": f"acme-{i}", "key": f"k{n}-{i}", "args": {"incident": f"i{n}-{i}"}} for i in range(rows)]}, node=n % 4)
            taken += sum("question" in row for row in r.body.get("results", []))

        async def ask(n):
            r = await net.call("other", "POST", f"/v1/contracts/other-{n}/questions", {"args": {"incident": f"i{n}"}}, f"k{n}", node=n % 4)
            codes[n] = r.code
            why[r.body.get("detail")] += not r.ok

        for n in range(10 + SECONDS):
            jobs += [asyncio.ensure_future(ask(n)), asyncio.ensure_future(flood(n, 1 if CONTROL or n < 10 else 500))]
            await sleep(1)
        await asyncio.gather(*jobs)
        assert not net.dead() and all(codes[n] == 202 for n in range(10)), codes
        line = "".join({202: ".", 429: "X"}.get(codes[n], "?") for n in range(10, 10 + SECONDS))
        print("other's questions, one a second (X is 429):", line, "\n", dict(+why))
        longest = max(map(len, re.findall("X*", line)))
        return line.count("X") > SECONDS / 10, f"acme had {taken} questions taken; other got 429 for {line.count('X')} of {SECONDS}, for {longest} s running at most"


main(work)
