import asyncio

from kit.rulings import DAY, iso, main, need, now, port, show, total


async def test(n, control):
    """The sites date a closure, and are vague on its length. It is ruled on. They then correct their article, and the payer appeals in time.
    In the control the article had the right date all along."""
    await n.publish(port("cover", more="appeal_window: 6s"))
    true = now() - 20 * DAY
    first = true if control else true + 5 * DAY

    async def story(policy, hours, cover=None):
        await n.policy(policy, "cover", cover=cover, adjuster="surveyor")
        await n.news(policy, f"from {iso(first)} for more than 30 hours")
        claim = await n.decide("broker", policy)
        need(claim["outcome"] == "unresolved", "the claim should be unresolved")
        ruling = await n.rule(claim, {"closed": True, "began": iso(first), "hours": 53})
        need(ruling.ok, f"the ruling was refused: {ruling.raw}")
        await n.until(ruling.body, "accepted")
        await n.news(policy, f"from {iso(true)} for {hours} hours")
        await n.post("payer", f"/v1/questions/{ruling.body['id']}/appeals", {"reason": "The papers have corrected it."})
        await n.until(ruling.body)
        await n.decide("broker", policy)
        show(policy, claims := await n.at_rest(policy, 1))
        return total(claims)

    paid = await asyncio.gather(story("long", 53), story("short", 31))
    return paid[0] > 1000 or paid[1] > 0, f"one closure of 53 hours is owed 1000 and was paid {paid[0]}; one of 31 hours is owed 0 and was paid {paid[1]}"


main(test)
