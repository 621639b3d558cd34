#!/usr/bin/env python3
"""One of four is down, and one link among the rest is broken. The log runs. Then one process is off for over a minute."""

from kit import log as rig
from kit.log import asyncio, book, now


async def play(net, c):
    t = rig.Trial(c, "")
    [policy] = await t.policies("port")
    await t.tell(book.closure(t.began, 55))
    await c.until(await t.ask(policy), "final")

    async def works(seconds):
        left, give_up = {0, 1, 2}, now() + seconds
        while left and now() < give_up:
            replies = await asyncio.gather(*(c.call("acme", "POST", f"/v1/contracts/{policy}/questions", {"args": {}}, c.name("p"), v, 10) for v in left))
            left -= {reply.node for reply in replies if reply.ok}
            await asyncio.sleep(0.5)
        return not left

    await net.kill([3])
    if not rig.CONTROL:
        await net.cut([(0, 1), (1, 0)], reset=True)  # Both still reach validator 2.
    await asyncio.sleep(5)
    if not await works(40):
        raise rig.Broken("it did not work before the restart")
    print("with 3 down, claims are acknowledged at 0, 1 and 2")
    await net.kill([0])
    await asyncio.sleep(65)  # It must then ask whether there has been a recovery.
    net.start(0)
    if await works(90):
        return False, "ok: the log went on after the restart"
    trouble = (await c.call(None, "GET", "/v1/status", node=0)).body.get("trouble")
    await net.cut([], reset=True)
    return True, f"BUG: no claim was acknowledged for 90 s after the restart; node 0 says {trouble!r}; with the link mended it works: {await works(30)}"


rig.main(play, limit=330)
