#!/usr/bin/env python3
from kit.pay import Broken, SITES, asyncio, main, sleep

TEMPLATE = """
name: heat
params: {station: url, payout: int, cover: int, memo: {type: int, default: 0}}
sources:
  - data: params.station
    select: $.readings[*]
    row: {degrees: int}
    answer: {degrees: "rows[0].degrees"}
quorum: authority
answer: {degrees: int}
equivalence: {degrees: exact}
award: "answer.degrees > 40 ? params.payout : 0"
pays: every_time
limit: params.cover
"""


async def test(n, control):
    await n.enrol("acme")
    await n.publish("acme", TEMPLATE)
    station, ids = SITES[0] + "/now.json", [f"p{i}" for i in range(30)]
    await n.data({station: {"readings": [{"degrees": 45}]}})
    await n.create("acme", "heat", [{"id": id, "params": {"station": station, "payout": 1000, "cover": 1000}} for id in ids])

    async def use(id):
        async def send(after, route, body):
            await sleep(after)
            r = await n.call("acme", "POST", f"/v1/contracts/{id}/{route}", body, node=0)
            if not r.ok:
                raise Broken(r.raw)
            return r.body

        # A claim comes between two amendments. Neither touches the limit. In the control each waits for the one before.
        steps = [send(0, "amendments", {"params": {"memo": 1}}), send(0.01, "questions", {"args": {}}), send(0.02, "amendments", {"params": {"memo": 2}})]
        replies = [await step for step in steps] if control else await asyncio.gather(*steps)
        first = await n.ended("acme", replies[1]["id"])
        left = (await n.get("acme", f"/v1/contracts/{id}"))["cover_left"]
        return first["paid"], left, (await n.decide("acme", id))["paid"]

    async def later(i, id):
        await sleep(i * 0.13)
        return await use(id)

    seen = await asyncio.gather(*(later(i, id) for i, id in enumerate(ids)))
    over = [s for s in seen if s[0] + s[2] > 1000]
    return over, f"{len(over)} of {len(ids)} policies paid more than their limit of 1,000" + (
        ": the first claim was paid {}, cover_left was then {}, and a second was paid {}".format(*over[0]) if over else ""
    )


main(test)
