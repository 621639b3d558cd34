from kit.policies import DAY, SITES, example, iso, main, make, need, now, total


async def test(n, control):
    """Two policies of the example port_closure name one port and the same three sites."""
    await n.publish(example("port_closure"))
    await n.news("kessa", f"from {iso(now() - 5 * DAY)} for 53 hours")
    for id, sites in ("A", SITES), ("B", SITES if control else SITES[::-1]):
        await make(n, "port_closure", id, {"sites": sites, "place": "kessa", "threshold_hours": 48, "payout": 1000, "cover": 5000}, cover={"from": iso(now() - 100 * DAY)})
    code, said = await n.cli("payer", "contract", "sweep", "A", "--key", "storm-7")
    need(code == 0, said)
    paid = {id: total(await n.at_rest(id, 1)) for id in "AB"}
    need(paid["A"] == 1000, "A should be paid")
    if not paid["B"]:
        need((await n.decide("payer", "B"))["paid"] == 1000, "B should be owed 1000")
    return paid["B"] != 1000, f"both are owed 1000, the sweep paid {paid}, and it said: {said}"


main(test)
