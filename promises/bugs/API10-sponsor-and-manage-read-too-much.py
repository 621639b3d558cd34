#!/usr/bin/env python3
"""A sponsor, who is no party, exports the question that it sponsored. A token with only `manage` creates a public policy.
In the control a stranger tries the export, and the token tries to make an existing policy public."""

import os
from kit.api import CONTROL, Net, SITES, main, public_key

BEGAN = "2026-05-05T05:05:00Z"
PARAMS = {"place": "kessa", "threshold_hours": 48, "payout": 1000, "cover": 99887766, "sites": SITES}


async def work():
    async with Net() as net:
        for site in SITES:
            net.report(site + "/port/kessa/latest", {"closed": True, "began": BEGAN, "hours": 60}, f"The port was closed from {BEGAN} for 60 hours")
        for app in "acme", "sponsor", "stranger":
            await net.enrol(app)
        holder, manager, wrong = os.urandom(32).hex(), os.urandom(32).hex(), []
        await net.post("acme", "/v1/templates", {"source": open("examples/port_closure.yaml").read()})
        await net.post("acme", "/v1/contracts", {"template": "port_closure", "id": "p", "params": PARAMS, "holder": public_key(holder)})
        await net.post("sponsor", "/v1/keys", {"public_key": public_key(holder), "scopes": ["ask"]})
        id = (await net.post(f"th_{holder}_sponsor", "/v1/contracts/p/questions", {"args": {}}, "k"))["id"]
        assert (await net.result("acme", id))["status"] == "final" and (await net.call("sponsor", "GET", "/v1/contracts/p")).code == 403
        if b"99887766" in (await net.call("stranger" if CONTROL else "sponsor", "GET", f"/v1/questions/{id}/export")).raw:
            wrong.append("the sponsor gets 403 for the policy, and reads its params in an export")
        await net.post("acme", "/v1/keys", {"public_key": public_key(manager), "scopes": ["manage"]})
        path, body = ("/v1/contracts/p/amendments", {"public": True}) if CONTROL else ("/v1/contracts", {"template": "port_closure", "id": "q", "params": PARAMS, "public": True})
        if (await net.call(f"th_{manager}_acme", "POST", path, body)).ok:
            wrong.append("a token without `read` made a public policy")
        return bool(wrong), "; ".join(wrong) or "both were refused"


main(work)
