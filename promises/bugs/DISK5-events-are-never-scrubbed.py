#!/usr/bin/env python3
"""One bit flips in a stopped node's stored events. The control flips one in the vote records beside them."""

import sys

try:
    from kit.disk import CONTROL, Rig, finish, glob, now, signal, sleep
except Exception as error:
    print("the harness failed:", error)
    sys.exit(2)


async def main():
    async with Rig(4, checkpoint=5) as r:
        await r.app()
        await r.post("acme", "/v1/contracts/acme-0/questions", {"args": {}}, "claim")
        await r.final("acme", "claim")
        await sleep(14)
        await r.kill([3], signal.SIGTERM)
        [file] = glob.glob(r.home(3, "data/store/segments/records-*.seg"))
        data, at = bytearray(open(file, "rb").read()), len("tallyhall segment 1\n")
        while data[at + 8] != ord("v" if CONTROL else "e"):  # a frame's kind
            at += 4 + int.from_bytes(data[at : at + 4], "big")
        data[at + 30] ^= 1
        open(file, "wb").write(data)
        assert await r.ready([3], 60)
        while not r.lines(3, "the data is damaged") and len(r.lines(3, "found sound")) < 2:
            assert now() < r.t0 + 150, "no scrub ended"
            await sleep(1)
        if r.lines(3, "the data is damaged"):
            return False, "the node found the flipped bit by itself"
        r.say(r.lines(3, "found sound")[-1].partition("msg=")[2])
        code = (await r.call("acme", "GET", "/v1/events/page?after=0", node=3)).code
        await sleep(5)
        return True, f"the scrub called a damaged store sound; a reader of old events then got {code or 'no reply'}, and the store was set aside: {bool(r.lines(3, 'the data is damaged'))}"


finish(main)
