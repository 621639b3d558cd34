"""A vague date costs nothing when it is claimed. It cuts a later claim, and no result says so."""

import asyncio

from kit.policies import DAY, HOUR, iso, main, need, now, port, show, sleep, total


async def test(n, control):
    await n.publish(port("excess", more="deductible: params.excess"), port("brief", within="8s", tolerance="1s"))

    async def claim(policy, incident, began):
        await n.news(policy, f"from {began} for 53 hours", incident)
        return await n.decide("broker", policy, {"incident": incident})

    async def judge(policy, owed, exact):
        """The sites now give each hour. The claimant retries all that is listed, and only then claims every loss again."""
        for incident, began in exact.items():
            await n.news(policy, f"from {iso(began)} for 53 hours", incident)
        first = await n.claims(policy)
        for q in first:
            if q["outcome"] == "unresolved":
                await n.retry("broker", q)
        paid, is_open = total(await n.claims(policy)), any(q["outcome"] == "unresolved" for q in first)
        for incident in exact:
            await n.decide("broker", policy, {"incident": incident})
        show(policy, claims := await n.claims(policy))
        need(total(claims) == owed, f"new claims should bring {policy} to {owed}")
        return 0 if is_open else owed - paid

    async def deductible(policy="deductible"):
        """Days five apart may be within 72 hours. Both losses are under the deductible when they are claimed."""
        await n.policy(policy, "excess", {"excess": 2500})
        day = (now() // DAY - 60) * DAY + 9 * HOUR
        exact = {"a": day, "b": day + 5 * DAY, "c": day + 40 * DAY}
        for incident, began in exact.items():
            await claim(policy, incident, iso(began) if control or incident == "c" else iso(began)[:10])
        return await judge(policy, 500, exact)

    async def renewal(policy="renewal"):
        """A loss of the old period is dated only by the day of the renewal. Each period has a limit of one payout."""
        end = int(now()) + 5
        await n.policy(policy, "brief", {"limit": 1000}, {"until": iso(end)})
        await n.post("payer", f"/v1/contracts/{policy}/renewals", {"until": iso(end + 365 * DAY)})
        await sleep(max(end + 2 - now(), 0))
        await claim(policy, "a", iso(end - 60) if control else iso(end - 60)[:10])
        await sleep(12)
        await claim(policy, "b", iso(second := now() - 2))
        return await judge(policy, 2000, {"a": end - 60, "b": second})

    short = await asyncio.gather(deductible(), renewal())
    return any(short), f"with no result unresolved, vague dates withheld {short[0]} of 500 under a deductible, and {short[1]} of 2000 across a renewal"


main(test)
