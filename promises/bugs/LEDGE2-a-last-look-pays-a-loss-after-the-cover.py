from kit.rulings import found, iso, main, make, need, now, paid_on, show, sleep, within
from kit.watched import gauge


async def test(n, control):
    """The river is low throughout the cover, and rises 15 s after it. The feed, or half the network, is down across the end. The control has no fault."""
    await n.publish(gauge())
    paid = {}
    for policy in "feed", "halt":
        url, end = f"http://{policy}.example/now.json", int(now()) + 12

        async def fault(on):
            if policy == "halt" and not control:
                n.pause([0, 1], on)
            elif not control:
                await n.tell({"down": {url: "503" if on else None}})

        await n.data({url: {"readings": [{"level": 2}]}})
        await make(n, "gauge", policy, {"feed": url}, cover={"until": iso(end)}, watch={"every": "5s"})
        need(await within(10, lambda: found(n, policy)) == {"level": 2}, "the watch should find a low river")
        await sleep(end - 0.7 - now())
        await fault(True)
        await sleep(end + 15 - now())
        await n.data({url: {"readings": [{"level": 7}]}})
        await sleep(1)
        await fault(False)
        paid[policy] = await within(20, lambda: paid_on(n, policy))
        show(f"{policy}, with cover until {iso(end)}", claims := await n.claims(policy))
        for q in claims:
            print("  asked_at", q["asked_at"], "export:", await n.cli("payer", "export", q["id"], policy + ".json"), "verify:", await n.cli("payer", "verify", policy + ".json"))
    return any(paid.values()), f"the river rose 15 s after the cover had ended, and the watch had these sums paid: {paid}"


main(test)
