#!/usr/bin/env python3
"""A policy with `order: submission` has a claim that waits for its sites. It is moved to a version without that order, and gets a second claim.
Both end final, and both exports go to `tallyhall verify`. In the control the second version keeps the order."""

from kit.api import CONTROL, Net, SITES, main, sleep

TEMPLATE, ORDER, BEGAN = open("examples/port_closure.yaml").read(), "\norder: submission\n", "2026-05-05T05:05:00Z"


async def work():
    async with Net() as net:

        def publish(incident):
            for site in SITES:
                net.report(f"{site}/port/kessa/{incident}", {"closed": True, "began": BEGAN, "hours": 60}, f"The port was closed from {BEGAN} for 60 hours")

        publish("second")
        net.pages.update({f"{site}/port/kessa/first": (500, "text/plain", "unwell") for site in SITES})
        await net.enrol("acme")
        await net.post("acme", "/v1/templates", {"source": TEMPLATE + ORDER})
        await net.post("acme", "/v1/templates", {"source": TEMPLATE + ORDER * CONTROL + "\nversion: 2\n"})
        params = {"place": "kessa", "threshold_hours": 48, "payout": 1000, "cover": 5000, "sites": SITES}
        await net.post("acme", "/v1/contracts", {"template": "port_closure", "id": "p", "params": params, "cover": {"from": "2025-01-01T00:00:00Z"}})
        first = await net.post("acme", "/v1/contracts/p/questions", {"args": {"incident": "first"}}, "first")
        moved = await net.call("acme", "POST", "/v1/contracts/p/moves", {"template": "port_closure@2"})
        assert moved.code in (202, 409, 422), moved.raw
        second = await net.post("acme", "/v1/contracts/p/questions", {"args": {"incident": "second"}}, "second")
        await sleep(10)
        publish("first")
        verdicts = []
        for q in first, second:
            assert (await net.result("acme", q["id"], 120)).get("status") == "final"
            export = await net.call("acme", "GET", f"/v1/questions/{q['id']}/export")
            assert export.ok, export.raw
            verdicts.append(await net.command("verify", "-", "--network", net.network, "--public-key", net.status["public_key"], stdin=export.raw))
        return any(code for code, _ in verdicts), f"verify exits {verdicts[0][0]} for the first claim, and {verdicts[1][0]} for the second: {verdicts[1][1].splitlines()[0][:160]}"


main(work)
