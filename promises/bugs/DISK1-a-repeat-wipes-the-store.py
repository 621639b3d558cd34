#!/usr/bin/env python3
"""A sweep's question is sent again under its own key, with the same body, while it is open.
The control sends again a question that was asked directly."""

import os
import sys

try:
    from kit.disk import CONTROL, Rig, TEMPLATE, finish, now, question_id, sleep
except Exception as error:
    print("the harness failed:", error)
    sys.exit(2)


async def main():
    # A short keep_log stands for a network that is over an hour old. The models take 8 s.
    async with Rig(4, settings={"keep_log": "5s"}, think=8, checkpoint=10) as r:
        await r.app(policies=3, template=TEMPLATE + "\nmax_age: 30s\n")
        await r.post("acme", "/v1/contracts/acme-0/questions", {"args": {"incident": "old"}}, "old")
        old = await r.final("acme", "old")
        r.say("an earlier claim is", old["status"], "and paid", old["paid"])
        while not all(os.path.exists(r.home(v, "data/store/checkpoint.s2")) for v in r.members):
            assert now() < r.t0 + 150, "no checkpoint"
            await sleep(1)
        await sleep(3)
        damaged = lambda: [v for v in r.members if r.lines(v, "the data is damaged")]
        for turn in range(4):  # It needs a block with nothing else to seal. The first try nearly always has one.
            body = {"args": {"incident": f"storm{turn}"}}
            await r.post("acme", "/v1/contracts/acme-0/questions", body, f"first-{turn}")
            await sleep(1)
            await r.post("acme", "/v1/contracts/acme-0/sweeps", body, f"storm-{turn}")
            await sleep(1.5)
            policy, key = ("acme-0", f"first-{turn}") if CONTROL else ("acme-1", f"storm-{turn}/acme-1")
            r.say(key, "is", (await r.get("acme", "/v1/questions/" + question_id("acme", key)))["status"])
            for v in r.members:  # As the SDKs do: after a 503 or no reply, the next node.
                reply = await r.call("acme", "POST", f"/v1/contracts/{policy}/questions", body, key, node=v)
                r.say("sent again to node", v, "->", reply.code or "no reply")
                if not reply.doubt:
                    break
            await sleep(1)
            if damaged():
                break
            await r.final("acme", key)
        if not damaged():
            return False, f"the repeat got {reply.code}, and no node gave up its store"
        await sleep(30)
        r.say(r.lines(damaged()[0], "the data is damaged")[0].partition("msg=")[2])
        r.say("restarting every node")
        await r.kill(r.members)
        ready = await r.ready(r.members, 30)
        codes = [(await r.call("acme", "GET", "/v1/questions/" + old["id"], node=v)).code for v in r.members]
        r.say("trouble:", (await r.status(0)).get("trouble"))
        return True, f"one repeated request made nodes {damaged()} throw away sound stores; ready a minute later: {ready}; the earlier final result gets {codes}"


finish(main)
