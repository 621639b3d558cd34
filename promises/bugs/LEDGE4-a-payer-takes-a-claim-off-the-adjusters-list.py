from kit.rulings import DAY, iso, main, need, now, port, show, sleep


async def test(n, control):
    """A claim on a policy with no incident is unresolved, and the cover ends. The payer asks under the key ID/retry. The control uses another key."""
    await n.publish(port("once", within=None, more="pays: once"))
    end = int(now()) + 8
    await n.policy("P", "once", cover={"until": iso(end)}, adjuster="surveyor")
    await n.news("P", None)
    claim = await n.decide("broker", "P")
    need(await n.listed("surveyor", "to_rule", "P") == [claim["id"]], "the claim should await a ruling")
    await sleep(end + 1 - now())
    need(await n.retry("broker", claim) is None, "a retry should be refused")
    await n.news("P", f"from {iso(now() - 9 * DAY)} for 53 hours")
    await n.until(await n.ask("payer", "P", key="other" if control else claim["id"] + "/retry"))
    listed = await n.listed("surveyor", "to_rule", "P")
    ruling = await n.rule(claim, {"closed": True, "began": iso(now() - 9 * DAY), "hours": 53})
    need(ruling.ok and (await n.until(ruling.body))["paid"] == 1000, "a ruling by the claim's id should show that 1000 is owed")
    show("claims", await n.claims("P"))
    return claim["id"] not in listed, f"the claim is owed 1000, only a ruling can pay it, and the adjuster's list has {len(listed)} claims"


main(test)
