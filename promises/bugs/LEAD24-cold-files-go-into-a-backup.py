#!/usr/bin/env python3
import os
import sys

try:
    from kit.disk import CONTROL, Rig, finish
except Exception as error:
    print("HARNESS FAILED:", error)
    sys.exit(2)

# The cold directory is a link in the validator's directory. In the control the settings name its target.


async def main():
    def own(r, v):
        os.mkdir(cold := f"{r.directory}/cold{v}")
        CONTROL or os.symlink(cold, r.home(v, "cold"))
        return {"cold_records": cold if CONTROL else r.home(v, "cold")}

    async with Rig(4, own=own) as r:
        with open(r.directory + "/cold0/old-votes", "wb") as file:  # It stands for years of them.
            file.write(os.urandom(3 << 20))
        await r.must("backup", "b0", "--dir", r.home(0), "--unencrypted", "--no-data")
        size = os.path.getsize(r.directory + "/b0")
        return size > 1 << 20, f"with 3 MiB in the cold directory, a backup with --no-data has {size} bytes"


finish(main)
