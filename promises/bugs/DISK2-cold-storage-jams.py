#!/usr/bin/env python3
"""A node with cold_records is off for longer than keep_log, during a story, and rejoins by a snapshot.
In the control the log is kept, so it needs no snapshot."""

import os
import sys

try:
    from kit.disk import CONTROL, Rig, TEMPLATE, finish, signal, sleep
except Exception as error:
    print("the harness failed:", error)
    sys.exit(2)


def cold(r, v):
    os.makedirs(folder := f"{r.directory}/cold{v}")
    return {"cold_records": folder, "keep_records": "30s"}


async def main():
    async with Rig(4, own=cold, settings={} if CONTROL else {"keep_log": "3s"}, checkpoint=12) as r:
        await r.app(policies=400, template=TEMPLATE + "\nmax_age: 5m\n")
        r.doors = [0, 1, 2]
        moved = lambda v: max([int(name.split("-")[2]) for name in os.listdir(f"{r.directory}/cold{v}") if name.endswith(".sst")], default=0)

        async def story():
            for n in range(10**6):
                await r.post("acme", "/v1/contracts/acme-0/sweeps", {"args": {"incident": f"storm{n % 5}"}}, f"s{n}")
                await sleep(0.3)

        load = r.spawn(story())
        await sleep(5)
        for _ in range(4):
            if r.lines(3, "cannot be moved"):
                break
            await r.kill([3], signal.SIGTERM)
            await sleep(20)
            assert await r.ready([3], 60), "node 3 did not come back"
            r.say("node 3 is back; snapshots so far:", len(r.lines(3, "installing a snapshot")))
            await sleep(2)
        load.cancel()
        await sleep(46)
        if moved(3) < moved(0):
            r.say("restarting node 3")
            await r.kill([3], signal.SIGTERM)
            assert await r.ready([3], 60), "node 3 did not come back"
            await sleep(15)
        assert moved(0) > 0, "nothing was moved"
        warnings = r.lines(3, "cannot be moved")
        warnings and r.say(len(warnings), "times:", warnings[-1].partition("msg=")[2][:150])
        return moved(3) < moved(0) - 30, f"cold files reach heights {[moved(v) for v in r.members]}; node 3 logged {len(warnings)} failed moves"


finish(main)
