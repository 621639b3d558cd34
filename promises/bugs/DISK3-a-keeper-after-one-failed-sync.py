#!/usr/bin/env python3
"""The syncs of one node's file of statements fail for a moment. It needs strace, and leave to trace a child.
The control attaches strace, and injects nothing."""

import sys

try:
    from kit.disk import CONTROL, Rig, finish, sleep, subprocess
except Exception as error:
    print("the harness failed:", error)
    sys.exit(2)


async def main():
    async with Rig(4) as r:
        await r.app()
        await r.post("acme", "/v1/account/keepers", {"keepers": [0, 1, 2]})
        file = r.home(0, "data/statements/texts")
        ask = lambda key, words, node: r.call("acme", "POST", "/v1/contracts/acme-0/questions", {"args": {}, "statement": words}, key, node)
        assert (await ask("before", "An earlier statement.", 1)).ok
        fault = subprocess.Popen(
            ["strace", "-f", "-o", r.directory + "/trace", "-p", str(r.processes[0].pid), "-P", file, "-e", "trace=fsync,fdatasync", *["-e", "inject=fsync,fdatasync:error=EIO"] * (not CONTROL)],
            stderr=subprocess.DEVNULL,
        )
        try:
            await sleep(1.5)
            await ask("during", "A statement during the fault.", 1)
            await sleep(0.5)
        finally:
            fault.terminate(), fault.wait()
        failed = open(r.directory + "/trace").read().count("INJECTED")
        assert CONTROL or failed, "no fault was injected"
        r.say(failed, "sync failed; the disk is sound again")
        await sleep(3)
        assert await r.ready(r.members, 60)  # A node that has stopped is started again.
        words = "PRIVATE: the claimant's own words. " + "x" * 1900
        assert (later := await ask("later", words, 1)).ok
        await sleep(10)
        await r.post("acme", f"/v1/questions/{later.body['id']}/erasures", {}, "erase", 1)
        await sleep(15)
        copies = open(file, "rb").read().count(words.encode())
        code = (await ask("direct", "A statement sent to that node.", 0)).code
        ready, trouble = (await r.http.call(0, "GET", "/readyz")).code, (await r.status(0)).get("trouble")
        return copies > 0 or code != 202, f"15 s after the erasure node 0 has {copies} readable copies of the text; a new claim with a statement gets {code} there; /readyz {ready}, trouble {trouble}"


finish(main)
