#!/usr/bin/env python3
import os
import sys

try:
    from kit.disk import Broken, CONTROL, Rig, finish, glob, sleep
except Exception as error:
    print("HARNESS FAILED:", error)
    sys.exit(2)

# A node is killed while a backup is being taken, and starts again. In the control the backup ends first.


async def main():
    async with Rig(4, settings={"keep_log": "3s"}, checkpoint=5, sets=["appeal_window=1s"]) as r:
        await r.app("acme", 500)
        await r.post("acme", "/v1/contracts/acme-0/sweeps", {"args": {}}, "s")
        await r.final("acme", "s/acme-1")
        files = lambda: [f for f in glob.glob(r.home(0, "data/staging/**"), recursive=True) if os.path.isfile(f)]
        backup = r.spawn(r.command("backup", "b0", "--dir", r.home(0), "--unencrypted"))
        while not backup.done() and (CONTROL or not any(f.endswith(".seg") for f in files())):
            await sleep(0.001)
        if backup.done() and not CONTROL:
            raise Broken("the backup was too quick")
        await r.kill([0])
        r.say("backup:", await backup)
        if not await r.ready([0], 60):
            raise Broken("no restart")
        await sleep(20)
        left = files()
        return bool(left), f"20 s after the restart, data/staging has {len(left)} files, of {sum(map(os.path.getsize, left))} bytes"


finish(main)
