#!/usr/bin/env python3
"""A broker's key with `read` and `manage` sets a webhook, and expires. The owner adds the same key again with only `ask`. In the control it adds a new one."""

import os
from kit.api import CONTROL, HOST, Net, SITES, asyncio, base64, iso, json, main, now, public_key, re, sleep

BEGAN = "2026-05-05T05:05:00Z"


async def work():
    async with Net(settings={"webhooks": {"allow_private": True}}) as net:
        posted = []

        async def receive(reader, writer):
            head = (await reader.readuntil(b"\r\n\r\n")).lower()
            posted.append(json.loads(await reader.readexactly(int(re.search(rb"content-length: (\d+)", head)[1])))["data"]["question"]["key"])
            writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
            writer.close()

        await asyncio.start_server(receive, HOST, net.base + 99)
        for site in SITES:
            net.report(site + "/port/kessa/latest", {"closed": True, "began": BEGAN, "hours": 60}, f"The port was closed from {BEGAN} for 60 hours")
        await net.enrol("acme")
        await net.post("acme", "/v1/templates", {"source": open("examples/port_closure.yaml").read()})
        await net.post("acme", "/v1/contracts", {"template": "port_closure", "id": "p", "params": {"place": "kessa", "threshold_hours": 48, "payout": 1, "cover": 1, "sites": SITES}})
        seed = os.urandom(32).hex()
        broker = f"th_{seed}_acme"
        await net.post("acme", "/v1/keys", {"public_key": public_key(seed), "scopes": ["read", "manage"], "expires_at": iso(ends := now() + 15)})
        await net.post(broker, "/v1/webhooks", {"name": "broker", "url": f"http://{HOST}:{net.base + 99}/", "secret": "whsec_" + base64.b64encode(os.urandom(24)).decode()})
        await net.decide("acme", "p")
        await sleep(max(ends + 2 - now(), 2))
        assert posted and (await net.call(broker, "GET", "/v1/questions")).code == 401
        added = await net.call("acme", "POST", "/v1/keys", {"public_key": public_key(os.urandom(32).hex() if CONTROL else seed), "scopes": ["ask"]})
        assert added.code in (202, 409, 422), added.raw
        later = await net.decide("acme", "p")
        await sleep(15)
        read = (await net.call(broker, "GET", f"/v1/questions/{later['id']}")).code
        return later["key"] in posted, f"the broker's key gets {read} for a claim made after its expiry, and its webhook got {posted.count(later['key'])} events of that claim"


main(work)
