#!/usr/bin/env python3
"""acme has 20 private policies with random ids. eve, who is no party to any, lists them all from the `next` of POST /v1/changes/checks.
In the control eve has too few policies of her own to fill a page."""

import os
from kit.api import CONTROL, Net, SITES, main

PARAMS = {"place": "kessa", "threshold_hours": 48, "payout": 1, "cover": 1, "sites": SITES}


async def work():
    async with Net() as net:

        async def create(app, ids):
            for i in range(0, len(ids), 500):
                await net.post(app, "/v1/templates/port_closure/contracts", {"contracts": [{"id": id, "params": PARAMS} for id in ids[i : i + 500]]})

        await net.enrol("acme"), await net.enrol("eve")
        await net.post("acme", "/v1/templates", {"source": open("examples/port_closure.yaml").read()})
        secret, own, learnt = [f"acme-{os.urandom(12).hex()}" for _ in range(20)], [f"0-{i:04}" for i in range(900 if CONTROL else 1000)], []
        await create("acme", secret), await create("eve", own)
        for _ in secret:
            page = await net.post("eve", f"/v1/changes/checks?cursor={own[-1000:][0]}", {"filter": {"template": "port_closure"}, "cancel": {}})
            if page.get("next") not in secret:
                break
            learnt.append(page["next"])
            own.append(page["next"] + "-")
            await create("eve", own[-1:])
        return bool(learnt), f"eve learnt {len(set(learnt))} of acme's 20 random, private ids"


main(work)
