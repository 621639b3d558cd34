#!/usr/bin/env python3
"""A running node is backed up to its own disk, which has room for the node and none for the backup.
In the control the disk is as full, and no backup is taken."""

import os
import sys

try:
    from kit.disk import CONTROL, Rig, base64, finish, onto_own_disk, own_mounts, signal, sleep, subprocess
except Exception as error:
    print("the harness failed:", error)
    sys.exit(2)


async def main():
    async with Rig(4, checkpoint=10) as r:
        await r.kill([3], signal.SIGTERM)
        os.rename(r.home(3, "node.log"), r.directory + "/log3"), os.symlink(r.directory + "/log3", r.home(3, "node.log"))
        os.mkdir(disk := r.directory + "/disk"), os.rename(r.home(3), disk + "/node"), os.symlink(disk + "/node", r.home(3))
        onto_own_disk(disk, 600)
        try:
            assert await r.ready([3], 60)
            await r.app("acme", 500)
            for n in range(40):
                await r.batch("acme", [{"contract": f"acme-{i}", "key": f"k{n}-{i}", "args": {}, "metadata": {"ref": base64.b64encode(os.urandom(740)).decode()}} for i in range(500)])
            await r.final("acme", "k39-499")
            free = lambda: os.statvfs(disk).f_bavail * os.statvfs(disk).f_frsize

            async def load():
                for n in range(10**6):
                    r.spawn(r.call("acme", "POST", f"/v1/contracts/acme-{n % 500}/questions", {"args": {}}, f"k{n}", node=0))
                    await sleep(0.03)

            r.spawn(load())
            for taken in range(1, 151):
                subprocess.run(["fallocate", "-l", str(free() - 45 * 10**6), disk + "/other-files"], check=True)
                code, said = (0, "none") if CONTROL else await r.command("backup", disk + "/ada.backup", "--dir", r.home(3), "--unencrypted")
                await sleep(0.3)
                if r.processes[3].poll() is not None:
                    r.say("backup: exit", code, said.strip()[:200])
                    r.say(r.lines(3)[-1][:250])
                    return True, f"backup {taken} filled the disk, and the node stopped with code {r.processes[3].poll()}; the disk now has {free() // 10**6} MB free"
                os.remove(disk + "/other-files")
            return False, f"the node outlived 150 turns; the last backup: exit {code}, {said.strip()[:150]}"
        finally:
            await r.kill([3])
            subprocess.run(["umount", disk])


own_mounts()
finish(main)
