#!/usr/bin/env python3
"""A validator with a modest uplink gets one burst of batches, which nobody sends again. Then one small claim is tried now and then.

If that passes, the same is done to all four. ALL=1 goes straight to that.
"""

import os

from kit import log as rig
from kit.log import CONTROL, asyncio, book, now

MBIT, BATCHES, PATIENCE = (int(os.environ.get(name, usual)) for name, usual in (("MBIT", 10), ("BATCHES", 4), ("PATIENCE", 110)))
rig.with_uplinks()
rig.keep_genesis()


async def play(net, c):
    t = rig.Trial(c, "")
    policies = await t.policies("port_shared", (45.0625,) * 200)
    await t.tell(book.closure(t.began, 55))
    for slow in [[3], net.members]["ALL" in os.environ :]:
        stuck, line = await burst(net, c, t, policies, slow)
        if stuck:
            break
    return stuck, line


async def burst(net, c, t, policies, slow):
    [uplinks] = net.relays
    await uplinks.tell({"rate": [[v, MBIT * 125000] for v in slow]})
    await c.until(await t.ask(policies[0]), "accepted")

    async def batch(v, size):
        rows = [{"contract": c.dice.choice(policies), "key": c.name("k"), "args": {}, "metadata": {"notes": c.hex(490)}} for _ in range(size)]
        reply = await c.call("acme", "POST", "/v1/questions", {"questions": rows}, node=v, timeout=40)
        return sum("question" in row for row in reply.body.get("results", []))

    async def send(v):
        if CONTROL:  # the same claims over the same uplinks, 25 at a time
            return sum([await batch(v, 25) for _ in range(20 * BATCHES)])
        return sum(await asyncio.gather(*(batch(v, 500) for _ in range(BATCHES))))

    began = now()
    taken = sum(await asyncio.gather(*map(send, slow)))
    print(f"{taken} of {500 * BATCHES * len(slow)} claims were acknowledged, in {now() - began:.0f} s")
    while True:
        replies = await asyncio.gather(*(c.call("acme", "POST", f"/v1/contracts/{policies[0]}/questions", {"args": {}}, c.name("p"), v, 20) for v in net.members))
        stuck, took = [r.node for r in replies if not r.ok], now() - began
        sent, logged = max((await uplinks.tell({})).values()) / 1e6, await net.metric(0, "tallyhall_log_bytes_total") / 1e6
        saw = f"{took:.0f} s after the first batch, a small claim gets {[r.code for r in replies]}; one node has sent {sent:.0f} MB, and the log has {logged:.1f} MB"
        if not stuck or took > PATIENCE:
            return stuck, f"{'BUG' if stuck else 'ok'}: {saw}"
        print(saw, flush=True)
        await asyncio.sleep(10)


rig.main(play, limit=2 * PATIENCE + 75)
