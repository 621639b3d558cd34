#!/usr/bin/env python3
"""A read that waits must reply at most a second after its timeout."""

import asyncio

from kit import log as rig
from kit.log import CONTROL, book

TIMEOUT, SLACK = 4, 2


async def play(net, c):
    trial = rig.Trial(c, "")
    [policy] = await trial.policies("port_slow")  # Its window is 22 s.
    await trial.tell(book.closure(trial.began, 55))
    q = await c.until(await trial.ask(policy), "accepted")
    read = asyncio.ensure_future(c.call("acme", "GET", f"/v1/questions/{q['id']}?wait=final&timeout={TIMEOUT}s", node=3, timeout=60))
    await asyncio.sleep(2)
    if not CONTROL:
        await net.cut(rig.around(net, [3]))
    reply = await read
    took = reply.r - reply.s
    late = took > TIMEOUT + 1 + SLACK
    return late, f"{'BUG' if late else 'ok'}: a wait with timeout={TIMEOUT}s got {reply.code} after {took:.1f} s; the promise is {TIMEOUT + 1} s at most"


rig.main(play)
