#!/usr/bin/env python3
"""All nodes restart after a story. An appeal is sent from then on, to every node, with most of its window left."""

import asyncio
import os

from kit import log as rig
from kit.log import CONTROL, book, now

STORY, STORY_SECONDS = 0 if CONTROL else int(os.environ.get("STORY", 80000)), 35
rig.keep_genesis()


async def play(net, c):
    began, story, trial = now(), rig.Trial(c, ""), rig.Trial(c, "")
    policies = await story.policies("port_shared", (45.0625,) * 400)
    [policy] = await trial.policies("port_trial")  # Its window is 6 s, a second more than the default.
    await story.tell(book.closure(story.began, 55))
    await trial.tell(book.closure(trial.began, 55))
    sent = 0

    async def pour(v):
        nonlocal sent
        while sent < STORY and now() < began + STORY_SECONDS:
            rows = [{"contract": c.dice.choice(policies), "key": c.name("k"), "args": {}} for _ in range(500)]
            reply = await c.call(("acme", "broker")[v % 2], "POST", "/v1/questions", {"questions": rows}, node=v, timeout=20)
            sent += sum("question" in row for row in reply.body.get("results", []))
            await asyncio.sleep(0.2)

    await asyncio.gather(*map(pour, net.members))
    while (await c.call(None, "GET", "/v1/status")).body.get("open", 1):
        await asyncio.sleep(0.2)

    q = await c.until(await trial.ask(policy), "accepted")
    await trial.tell(book.closure(trial.began, 31))  # The sites correct it, and nothing is owed.
    deadline = rig.wire.unix(q["appealable_until"])
    await asyncio.sleep(deadline - 4.5 - now())
    left = deadline - now()
    if left < 4:
        raise rig.Broken("the machine is too slow")
    await net.kill(net.members)
    restarted = now()
    for v in net.members:
        net.start(v)

    async def appeal(v):
        while (reply := await c.call("acme", "POST", f"/v1/questions/{q['id']}/appeals", {}, "appeal-1", v, 20)).doubt:
            await asyncio.sleep(0.05)
        print(f"node {v}: 503 or nothing for {reply.s - restarted:.1f} s, and then {reply.code} {reply.body.get('detail', '')}")
        return reply.ok

    taken = any(await asyncio.gather(*map(appeal, net.members)))
    q = await c.until(q, "final")
    return not taken, (
        f"{'ok' if taken else 'BUG'}: after {sent} claims, all were killed with {left:.1f} s of a window left; "
        f"the appeal was {'taken' if taken else 'taken by no node'}, and the claim is {q['status']}, paid {q['paid']} where 0 is owed"
    )


rig.main(play)
