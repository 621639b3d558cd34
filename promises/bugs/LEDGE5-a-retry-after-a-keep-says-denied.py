from kit.rulings import DAY, OTHER_SITES, SITES, iso, main, need, now, port, show, total


async def test(n, control):
    """A claim is too early. The policy is moved with keep. All sites then report a loss from before the move, and the claimant retries. The control has no move."""
    await n.publish(port("cover"))
    await n.policy("P", "cover")
    await n.news("P", None, sites=SITES + OTHER_SITES)
    claim = await n.decide("broker", "P")
    if not control:
        await n.post("payer", "/v1/contracts/P/moves", {"params": {"sites": OTHER_SITES}, "earlier": "keep"})
    await n.news("P", f"from {iso(now() - 20 * DAY)} for 53 hours", sites=SITES + OTHER_SITES)
    plan = (await n.get("broker", f"/v1/questions/{claim['id']}/retry"))["questions"]
    asked = [await n.ask("broker", "P", row.get("args"), row["key"]) for row in plan]
    retry = await n.until(asked[-1])  # Each SDK's retry returns only this one.
    show("claims", claims := await n.at_rest("P"))
    need(total(claims) == 1000, "1000 should be paid in all")
    return retry["outcome"] == "denied", f"the loss is owed 1000, and the question that an SDK's retry returns is {retry['outcome']}, paid {retry['paid']}"


main(test)
