#!/usr/bin/env python3
"""One bit flips in a store that is linked to another disk, and then in one that is a mounted disk.
In the control both stores are plain directories."""

import os
import sys

try:
    from kit.disk import CONTROL, Rig, finish, onto_own_disk, own_mounts, signal, sleep, subprocess
except Exception as error:
    print("the harness failed:", error)
    sys.exit(2)


async def main():
    async with Rig(4, checkpoint=5) as r:
        await r.app()
        await r.post("acme", "/v1/contracts/acme-0/questions", {"args": {}}, "claim")
        await r.final("acme", "claim")
        await sleep(7)
        store, big = lambda v: r.home(v, "data/store"), r.directory + "/big-disk"

        def flip(v):
            with open(store(v) + "/checkpoint.s2", "r+b") as file:
                byte = file.read(200)[-1]
                file.seek(199), file.write(bytes([byte ^ 1]))

        await r.kill([2], signal.SIGTERM)
        CONTROL or (os.rename(store(2), big), os.symlink(big, store(2)))
        flip(2)
        assert await r.ready([2], 60)
        await sleep(2)
        strayed, kept = not CONTROL and not os.path.realpath(store(2)).startswith(os.path.realpath(big)), os.path.exists(big + "/DAMAGED")

        await r.kill([3], signal.SIGTERM)
        CONTROL or onto_own_disk(store(3), 100)
        try:
            flip(3)
            ready = await r.ready([3], 40)  # which starts it again whenever it stops
            ready or r.say(r.lines(3, "tallyhall:")[-1:])
        finally:
            await r.kill([3])
            CONTROL or subprocess.run(["umount", store(3)])
        return strayed or kept or not ready, f"mounted store: the node came back: {ready}. Linked store: rebuilt on the wrong disk: {strayed}; damaged copy left: {kept}"


own_mounts()
finish(main)
