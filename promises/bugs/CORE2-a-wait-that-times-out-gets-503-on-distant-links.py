"""Four healthy validators, 250 ms apart one way. Readers wait five seconds for an accepted claim to be final, which takes two hours.
With --control the validators are next to each other. DELAY sets another distance, in seconds."""

import asyncio
import os
import random
from collections import Counter

from kit.outages import Broken, main


async def trial(make, control):
    net = await make(4)
    await net.publish("long", None)
    await net.story("kessa/latest")
    await net.policies("long", ["p"])
    path = "/v1/questions/" + (await net.sure("broker", "POST", "/v1/contracts/p/questions", {"args": {}}, "claim"))["id"]
    if (await net.sure("broker", "GET", path + "?wait=accepted", timeout=35))["status"] != "accepted":
        raise Broken("the claim was not accepted")
    if not control:
        await net.shape({(a, b): {"delay": float(os.environ.get("DELAY", 0.25))} for a in net.members for b in net.members if a != b})
    await asyncio.sleep(3)

    async def read(query):
        await asyncio.sleep(random.uniform(0, 4))
        r = await net.call("broker", "GET", path + query, timeout=20)
        return query, r.code, r.body.get("detail")

    for _ in range(4):  # A round in which plain reads fail too shows only a busy machine.
        seen = Counter(await asyncio.gather(*map(read, ["", "?wait=final&timeout=5s"] * 16)))
        print(*seen.items(), sep="\n")
        if seen["", 200, None] == 16:
            failed = 16 - seen["?wait=final&timeout=5s", 200, None]
            return failed > 2, f"{failed} of 16 waits that timed out got no 200; all 16 plain reads beside them got 200"
    raise Broken("plain reads fail too, so the log is not healthy")


main(trial)
