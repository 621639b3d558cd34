#!/usr/bin/env python3
"""The daily backup runs while its node is fetching a damaged store again. Later every disk is lost.
In the control the store is sound."""

import os
import sys

try:
    from kit.disk import CONTROL, Rig, asyncio, finish, now, signal, sleep
except Exception as error:
    print("the harness failed:", error)
    sys.exit(2)


async def main():
    async with Rig(4, settings={"keep_log": "3s"}, checkpoint=5) as r:
        await r.app("acme", 200)
        await r.post("acme", "/v1/contracts/acme-0/sweeps", {"args": {}}, "storm")
        old = await r.final("acme", "storm/acme-1")
        await sleep(12)

        async def backup(v, *more):
            code, said = await r.command("backup", f"b{v}", "--dir", r.home(v), "--unencrypted", *more)
            more or r.say("backup: exit", code, said.strip()[:110], f"[{os.path.getsize(f'{r.directory}/b{v}')} bytes]")
            return code

        assert not any([await backup(0)] + [await backup(v, "--no-data") for v in (1, 2, 3)])
        await r.kill([0], signal.SIGTERM)
        if not CONTROL:
            with open(r.home(0, "data/store/checkpoint.s2"), "r+b") as file:
                byte = file.read(200)[-1]
                file.seek(199), file.write(bytes([byte ^ 1]))
        r.pause([1, 2, 3])  # This store comes back in a second. The pause stands for a large one, which takes hours.
        r.start(0)
        while not (await r.status(0)).get("trouble"):
            assert now() < r.t0 + 150, "node 0 did not start"
            await sleep(0.5)
        await sleep(1)
        r.say("trouble:", (await r.status(0))["trouble"])
        code = await backup(0)

        await r.kill(r.members)
        for v in r.members:
            await r.remove(r.home(v)), await r.reboot(v)
            await r.must("restore", f"b{v}", "--dir", r.home(v))
        codes = [c for c, _ in await asyncio.gather(*(r.command("recover", "recovery", "--dir", r.home(v), "--accept-loss") for v in r.members))]
        ready = await r.ready(r.members, 60)
        got = [await r.call("acme", "GET", "/v1/questions/" + old["id"], node=v) for v in r.members]
        r.say("recover:", codes, "trouble:", (await r.status(0)).get("trouble"))
        return any(a.body != old for a in got), f"the second backup gave exit {code}; after restoring it, ready is {ready}, and a result older than both backups gets {[a.code for a in got]}"


finish(main)
