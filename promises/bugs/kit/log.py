"""What the finds share: a small network of real nodes, built with the checkout's promises/check."""

import asyncio
import os
import shutil
import signal
import sys
import tempfile
import traceback

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.getcwd(), "promises", "check"))
try:
    import book
    import wire
    from clients import Clients
    from cluster import Broken, Child, Cluster
    from trials import Trial
    from wire import iso, now, public_key
except ImportError:
    print("harness: run this in the root of a checkout")
    sys.exit(2)

CONTROL = "--control" in sys.argv


def main(play, validators=4, limit=280):
    """play(net, clients) returns whether the bug showed, and a line that says what it saw."""
    folder = tempfile.mkdtemp(prefix="find-")

    async def run():
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
        record = wire.Record(os.path.join(folder, "record.jsonl"))
        net = Cluster(os.path.join(os.path.abspath(sys.argv[1]), "tallyhall"), folder, validators, int(os.environ.get("PORT", 15000)), record)
        c = Clients(net, net, record, 1)
        try:
            await net.start_worlds(seed=1, readers=validators, liars=[], wrong=0, false_began=iso(now()))
            c.status = await net.found(public_key(c.seeds["admin"]))
            c.network = c.status["network"]
            await c.found()
            return await play(net, c)
        finally:
            for task in list(c.tasks):
                task.cancel()
            await net.stop()

    try:
        shown, line = asyncio.run(asyncio.wait_for(run(), limit))
        code = int(bool(shown))
    except BaseException as why:
        traceback.print_exc()
        code, line = 2, f"harness failed: {why!r}"
    shutil.rmtree(folder, ignore_errors=True)
    print(line, flush=True)
    sys.exit(code)
