from kit.policies import DAY, HOUR, brief, example, found, iso, main, make, need, now, paid_on, total, within
from kit.storms import SID, northward, params, sheet


async def test(n, control):
    """A storm forms in the region. The archive later adds the days that it spent there as a weak low."""
    await n.publish(example("hurricane_cover"))
    url, formed = "http://storms.example/active.csv", (now() // DAY - 8) * DAY
    storm = northward(formed, [35, 50, 70, 90, 110, 125, 125, 120, 90, 60], lat=20.6)
    await n.tell({"pages": {url: sheet(storm)}})
    await make(n, "hurricane_cover", "P", params(url), cover={"from": iso(now() - 100 * DAY)}, watch={"every": "5s", "args": {"storm": SID}})
    need(await within(40, lambda: paid_on(n, "P")) == 20000, "the hit should pay 20000")
    first, earlier = await found(n, "P"), 8 if control else 13
    await n.tell({"pages": {url: sheet([(formed - i * 6 * HOUR, 20.6, -82.4 - i / 10, 20) for i in range(earlier, 0, -1)] + storm)}})

    async def has_news():
        return await found(n, "P") != first

    await within(20, has_news)
    claims = await n.at_rest("P", 4)
    for q in claims:
        print(brief(q)[:170])
    return total(claims) > 20000, f"one storm, with one SID and one passage, was paid {total(claims)}, where its tier is 20000"


main(test)
