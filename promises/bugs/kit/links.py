# mypy: disable-error-code="func-returns-value, union-attr, var-annotated"
"""Relays between validators that can be cut, delayed, throttled, stalled as by lost packets, or reset. A process of its own.

The first line of standard input lists [listen port, target port, dialler, target]. Each later line is
{"cut": [[a, b]], "reset": bool} or {"shape": {"a>b": {"delay": s, "jitter": s, "loss": p, "rate": bytes a second, "break": p}}}.
"""

import asyncio
import json
import random
import sys

HOST = "127.0.0.77"
cut, shape, conns, changed = set(), {}, set(), None


async def pipe(reader, writer, way):
    loop, queue, name = asyncio.get_running_loop(), asyncio.Queue(64), "%d>%d" % way

    async def drain():
        free = 0
        while item := await queue.get():
            due, data = item
            if rate := shape.get(name, {}).get("rate"):
                due = free = max(due, free) + len(data) / rate
            if (wait := due - loop.time()) > 0:
                await asyncio.sleep(wait)
            while way in cut:
                await changed.wait()
            writer.write(data)
            await writer.drain()

    async def fill():
        while data := await reader.read(8192 if "rate" in shape.get(name, {}) else 1 << 16):
            s = shape.get(name, {})
            if random.random() < s.get("break", 0):
                raise OSError
            stall = random.choice([0.2, 0.2, 0.2, 0.6, 1.4]) if random.random() < s.get("loss", 0) else 0
            await queue.put((loop.time() + s.get("delay", 0) + random.random() * s.get("jitter", 0) + stall, data))
        await queue.put(None)
        await asyncio.Future()

    await first(drain(), fill())


async def first(*work):
    tasks = [asyncio.ensure_future(w) for w in work]
    try:
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    finally:
        for t in tasks:
            t.cancel()
            t.add_done_callback(lambda t: t.cancelled() or t.exception())


def serve(port, a, b):
    async def handle(r1, w1):
        try:
            r2, w2 = await asyncio.open_connection(HOST, port)
        except OSError:
            return w1.transport.abort()
        conns.add(conn := (a, b, w1, w2))
        await first(pipe(r1, w2, (a, b)), pipe(r2, w1, (b, a)))
        conns.discard(conn)
        w1.close(), w2.close()

    return handle


async def main():
    global cut, shape, changed
    loop, lines, changed = asyncio.get_running_loop(), asyncio.StreamReader(limit=1 << 24), asyncio.Event()
    await loop.connect_read_pipe(lambda: asyncio.StreamReaderProtocol(lines), sys.stdin)
    for listen, target, a, b in json.loads(await lines.readline()):
        await asyncio.start_server(serve(target, a, b), HOST, listen)
    print("{}", flush=True)
    while line := await lines.readline():
        order = json.loads(line)
        new, shape = {tuple(w) for w in order.get("cut", cut)}, order.get("shape", shape)
        moved, cut = cut ^ new, new
        for a, b, w1, w2 in list(conns):
            if order.get("reset") and {(a, b), (b, a)} & moved:
                w1.transport.abort(), w2.transport.abort()
        old, changed = changed, asyncio.Event()
        old.set()
        print("{}", flush=True)


asyncio.run(main())
