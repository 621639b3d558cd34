#!/usr/bin/env python3
"""Five sites give one list of closed berths, well under the limit for an answer, and hours that are all within the tolerance.
In the control they give the very same hours."""

import os
from kit.api import CONTROL, Net, compact, main

TEMPLATE = """name: berths
params:
  sites: {type: list, of: url, min: 3}
  berth: text
sources: params.sites
prompt: Which berths of the port of Kessa were closed, and for how many hours?
answer:
  berths: {type: list, of: {type: text, max: 60}, max: 40}
  hours: {type: number, min: 0, unit: hours}
equivalence:
  berths: exact
  hours: {within: 2}
award: "params.berth in answer.berths && answer.hours > 48.0 ? 1000 : 0"
pays: once
"""
N, LISTED = int(os.environ.get("SITES", 5)), int(os.environ.get("BERTHS", 20))
BERTHS = [f"Kessa container terminal, berth {i:02}" for i in range(LISTED)]


async def work():
    async with Net() as net:
        sites = [f"http://site-{i}.example/kessa" for i in range(N)]
        for i, url in enumerate(sites):
            answer = {"berths": BERTHS, "hours": 60 if CONTROL else 60 + i / 4}
            net.report(url, answer, f"These berths were closed for {answer['hours']} hours: " + "; ".join(BERTHS))
        await net.enrol("acme")
        published = await net.call("acme", "POST", "/v1/templates", {"source": TEMPLATE})
        made = await net.call("acme", "POST", "/v1/contracts", {"template": "berths", "id": "p", "params": {"sites": sites, "berth": BERTHS[3]}})
        for reply in published, made:
            if reply.code == 422 and not CONTROL:
                return False, "refused in advance: " + reply.body["detail"]
        assert made.ok, (published.raw, made.raw)
        q = await net.decide("acme", "p")
        record = (await net.call("acme", "GET", f"/v1/questions/{q['id']}/record")).body
        print("warnings:", [w[:110] for w in published.body.get("warnings", [])], "\nwhy:", record["summary"]["why"], "\ngaps:", record["rounds"][-1].get("gaps"))
        return q.get("paid") != 1000, f"an answer of {len(compact(answer))} bytes from {N} sites that agree: {q['status']}, {str(q.get('answer'))[:60]}, paid {q.get('paid')} of 1000"


main(work)
