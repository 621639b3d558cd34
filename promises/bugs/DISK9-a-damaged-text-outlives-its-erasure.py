#!/usr/bin/env python3
"""A keeper is killed, and one bit flips in a text's entry, outside its words. The text is later erased. The control flips no bit."""

import sys

try:
    from kit.disk import CONTROL, Rig, finish, signal, sleep
except Exception as error:
    print("the harness failed:", error)
    sys.exit(2)


async def main():
    async with Rig(4) as r:
        await r.app()
        await r.post("acme", "/v1/account/keepers", {"keepers": [1, 2, 3]})
        words, file = "PRIVATE: the claimant's own words.", r.home(3, "data/statements/texts")
        q = await r.post("acme", "/v1/contracts/acme-0/questions", {"args": {}, "statement": words}, "first")
        await r.post("acme", "/v1/contracts/acme-1/questions", {"args": {}, "statement": "Another's words."}, "second")
        await r.kill([3])
        data = bytearray(open(file, "rb").read())
        assert words.encode() in data
        data[12] ^= not CONTROL
        open(file, "wb").write(data)
        assert await r.ready([3], 60)
        await sleep(4)
        await r.post("acme", f"/v1/questions/{q['id']}/erasures", {}, "erase")
        await sleep(5)
        await r.kill([3], signal.SIGTERM)
        assert await r.ready([3], 60)
        await sleep(8)
        copies = open(file, "rb").read().count(words.encode())
        return copies > 0, f"after the erasure and a restart, the keeper's file has the whole text {copies} time(s)"


finish(main)
