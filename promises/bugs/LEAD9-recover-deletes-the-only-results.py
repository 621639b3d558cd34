#!/usr/bin/env python3
import os
import sys

try:
    from kit.disk import Broken, CONTROL, Rig, asyncio, finish, glob, re, signal, sleep
except Exception as error:
    print("HARNESS FAILED:", error)
    sys.exit(2)

# Three disks come back from backups. The fourth has every result, and one flipped bit in its log. In the control no bit flips.


async def main():
    async with Rig(4, checkpoint=5, sets=["appeal_window=1s"]) as r:
        await r.app("acme", 50)
        await sleep(6)
        for v in 1, 2, 3:
            await r.must("backup", f"b{v}", "--dir", r.home(v), "--unencrypted")
        await r.post("acme", "/v1/contracts/acme-0/sweeps", {"args": {}}, "storm")
        old = await r.final("acme", "storm/acme-1")
        await sleep(7)
        top = (await r.status(0))["height"] + 20
        await r.kill(r.members)
        for v in 1, 2, 3:
            await r.remove(r.home(v)), await r.reboot(v)
            await r.must("restore", f"b{v}", "--dir", r.home(v))
        sample = open(glob.glob(r.home(0, "data/store/segments/results-*"))[0], "rb").read().rstrip(b"\0")[-400:]
        if not CONTROL:
            with open(sorted(glob.glob(r.home(0, "data/log/blocks/MANIFEST-*")))[-1], "r+b") as file:
                byte = file.read(21)[-1]
                file.seek(20), file.write(bytes([byte ^ 1]))
        r.start(0)  # "First start every node that still has its data"
        await sleep(5)
        r.say("node 0:", r.lines(0, "damaged")[:1], "set aside:", [os.path.basename(d) for d in glob.glob(r.home(0, "data/damaged/*"))])
        await r.kill([0], signal.SIGTERM)
        more, told = [], ""
        for _ in range(3):  # as the guide says
            said = await asyncio.gather(*(r.command("recover", "recovery", "--dir", r.home(v), *more) for v in r.members))
            r.say("recover", *more, "at node 0:", said[0])
            told += said[0][1]
            if not any(code for code, _ in said):
                break
            last = re.search(r"--last-block (\d+)", said[0][1])
            more += ["--last-block", last[1]] if last else ["--accept-loss"]
        else:
            return False, "recover refuses"
        for v in r.members:
            r.edit(v, "settings.json", excuse_forks_through=top)
        if not await r.ready(r.members, 60):
            raise Broken("the log did not go on")
        await sleep(8)
        got = [await r.sure("acme", "GET", "/v1/questions/" + old["id"], node=v) for v in r.members]
        copies = [f for f in glob.glob(r.home(0, "**"), recursive=True) if os.path.isfile(f) and sample in open(f, "rb").read()]
        lost = any(a.body != old for a in got)
        return lost and not copies, f"a final result that node 0's sound store had gets {[a.code for a in got]}, and {len(copies)} files of node 0 still hold those results"


finish(main)
