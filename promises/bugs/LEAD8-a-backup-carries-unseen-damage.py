#!/usr/bin/env python3
import sys

try:
    from kit.disk import CONTROL, Rig, asyncio, finish, glob, signal, sleep
except Exception as error:
    print("HARNESS FAILED:", error)
    sys.exit(2)

# One bit flips in an old result, and the daily backup runs before the scrub gets there. Later every disk is lost. In the control no bit flips.


async def main():
    async with Rig(4, settings={"keep_log": "3s"}, checkpoint=5, sets=["appeal_window=1s"]) as r:
        await r.app("acme", 200)
        for n in range(3):
            await r.post("acme", "/v1/contracts/acme-0/sweeps", {"args": {"incident": f"storm{n}"}}, f"s{n}")
            await sleep(1)
        old = [await r.final("acme", f"s{n}/acme-{i}") for n in range(3) for i in (1, 199)]
        await sleep(12)

        async def backup(v, *more):
            code, said = await r.command("backup", f"b{v}", "--dir", r.home(v), "--unencrypted", *more)
            more or r.say("backup: exit", code, said.strip()[:150])
            return code

        assert not any([await backup(0)] + [await backup(v, "--no-data") for v in (1, 2, 3)])
        if not CONTROL:
            with open(name := glob.glob(r.home(0, "data/store/segments/results-*"))[0], "r+b") as file:
                data = file.read()
                file.seek(at := len(data.rstrip(b"\0")) // 2), file.write(bytes([data[at] ^ 1]))
            r.say("flipped one bit of", name, "at", at)
        code = await backup(0)
        r.say("trouble:", (await r.status(0)).get("trouble"))
        await r.kill(r.members)
        for v in r.members:
            await r.remove(r.home(v)), await r.reboot(v)
            await r.must("restore", f"b{v}", "--dir", r.home(v))
        r.start(0)  # "First start every node that still has its data"
        await sleep(6)
        await r.kill([0], signal.SIGTERM)
        codes = [c for c, _ in await asyncio.gather(*(r.command("recover", "recovery", "--dir", r.home(v), "--accept-loss") for v in r.members))]
        ready = await r.ready(r.members, 45)
        got = [((await r.call("acme", "GET", "/v1/questions/" + q["id"], node=0)), q) for q in old]
        r.say("recover:", codes, "trouble:", (await r.status(0)).get("trouble"), r.lines(0, "damaged")[:1])
        served = sum(a.body == q for a, q in got)
        return served < len(
            old
        ), f"the second backup gave exit {code}; after restoring it, ready is {ready}, and {served} of {len(old)} results older than both backups are served ({[a.code for a, _ in got]})"


finish(main)
