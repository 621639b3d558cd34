# mypy: disable-error-code="assignment, var-annotated"
"""A policy has a fixed number of accepted claims, with the default window. Readers ask for their total, while some are appealed.
With --control nobody appeals."""

import asyncio
import os
import random
from collections import Counter

from kit.outages import main, now, question_id

CLAIMS, READERS = int(os.environ.get("CLAIMS", 3000)), int(os.environ.get("READERS", 6))


async def trial(make, control):
    net = await make(4, relays=False)
    await net.publish("long", None, max_age=600)
    await net.story("kessa/latest")
    await net.policies("long", ["p"])
    ids = [question_id("broker", f"k{i}") for i in range(CLAIMS)]
    for i in range(0, CLAIMS, 250):
        rows = [{"contract": "p", "key": f"k{k}", "args": {}} for k in range(i, min(i + 250, CLAIMS))]
        while not all("question" in row for row in (await net.sure("broker", "POST", "/v1/questions", {"questions": rows}, timeout=30))["results"]):
            await asyncio.sleep(1)
    while (await net.sure("acme", "GET", "/v1/questions/totals"))["accepted"] < CLAIMS:
        await asyncio.sleep(1)
    seen, until = Counter(), now() + 40

    def is_on():
        return now() < until and sum(seen.values()) - seen[CLAIMS] < 3

    async def read():
        while is_on():
            count, cursor = 0, ""
            while cursor is not None:  # Totals come in pages, which are added up.
                page = await net.sure("acme", "GET", "/v1/questions/totals?contract=p" + (cursor and "&cursor=" + cursor), node=0, timeout=60)
                count, cursor = count + page["count"], page.get("next") or None
            seen[count] += 1

    async def appeal():
        while is_on() and not control:
            await net.sure("acme", "POST", f"/v1/questions/{(i := ids.pop(random.randrange(len(ids))))}/appeals", {}, i)

    await asyncio.gather(*(read() for _ in range(READERS)), *(appeal() for _ in range(2)))
    return set(seen) != {CLAIMS}, f"{CLAIMS} claims were open throughout, and {CLAIMS - len(ids)} were appealed; the totals counted (count: times) {dict(seen)}"


main(trial)
