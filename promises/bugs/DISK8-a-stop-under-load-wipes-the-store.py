#!/usr/bin/env python3
"""A node with over 131,072 results gets SIGTERM while batches of claims are arriving. In the control it gets SIGKILL.
With ALL=1 every node is stopped at once, as for an upgrade. BATCHES is how many batches each is reading then."""

import os
import sys

try:
    from kit.disk import CONTROL, Rig, collections, finish, glob, now, random, signal, sleep
except Exception as error:
    print("the harness failed:", error)
    sys.exit(2)

BATCHES, ALL = int(os.environ.get("BATCHES", 16)), os.environ.get("ALL")


async def main():
    # A short keep_log stands for a network that is over an hour old.
    async with Rig(4, settings={"keep_log": "15s"}, checkpoint=10) as r:
        nodes = r.members if ALL else [3]
        await r.app("acme", 10000)
        for n in range(14):
            await r.post("acme", "/v1/contracts/acme-0/sweeps", {"args": {"incident": f"i{n}"}}, f"s{n}")
        while not all(glob.glob(r.home(v, "data/store/ids/*.ids")) for v in r.members):
            assert now() < r.t0 + 200, "too few results"
            await sleep(1)
        old = await r.final("acme", "s0/acme-1")
        await sleep(5)
        ends, marks = collections.Counter(), lambda v: glob.glob(r.home(v, "data/**/DAMAGED"), recursive=True)
        for turn in range(1, 16):
            assert await r.ready(r.members, 90), "a node did not come back"
            bodies = [(v, {"questions": [{"contract": f"acme-{(n * 500 + i) % 10000}", "key": f"k{turn}-{v}-{n}-{i}", "args": {}} for i in range(500)]}) for n in range(BATCHES) for v in nodes]
            for v, body in bodies:
                r.spawn(r.call("acme", "POST", "/v1/questions", body, node=v))
            await sleep(0.001)
            await sleep(random.uniform(0.005, 0.04))
            stopping = [r.processes[v] for v in nodes]
            for node in stopping:
                node.send_signal(signal.SIGKILL if CONTROL else signal.SIGTERM)
            for _ in range(100):
                await sleep(0.1 * any(node.poll() is None for node in stopping))
            ends.update("still running" if node.poll() is None else node.poll() for node in stopping)
            await r.kill(nodes)
            if wiped := [v for v in nodes if marks(v) or r.lines(v, "has been rebuilt")]:
                r.say(r.lines(wiped[0], "the data is damaged")[0].partition("msg=")[2][:250])
                r.say("marked or set aside:", [f for v in nodes for f in marks(v)])
                ready = await r.ready(r.members, 75)
                codes = [(await r.call("acme", "GET", "/v1/questions/" + old["id"], node=v)).code for v in r.members]
                return True, f"at stop {turn} nodes {wiped} threw away sound stores; exits: {dict(ends)}; all ready within 75 s: {ready}; an old result gets {codes}"
        if panics := [line for v in nodes for line in r.lines(v, "^panic|the data is damaged")]:
            return True, f"{panics[0]}; exits: {dict(ends)}"
        return False, f"15 stops, and no store was given up; exits: {dict(ends)}"


finish(main)
