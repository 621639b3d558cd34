"""Stands in for promises/check/relay.py, and gives each validator an uplink of so many bytes a second. A process of its own.

Nothing is lost or cut. A validator's connections share its uplink equally, so a short message never waits behind another
connection's long one. Packets and buffers are as small as on a real network, and not as large as on loopback.
The first line of input lists the links. Each later one is {"rate": [[validator, bytes a second], ...]}, and gets the bytes that each has sent.
"""

import asyncio
import collections
import json
import socket
import sys
import time

HOST = "127.0.0.77"
rate, busy, sent, tasks = {}, collections.defaultdict(float), collections.Counter(), set()


def new_socket():
    s = socket.socket()
    s.setblocking(False)
    for level, option, value in (
        (socket.SOL_SOCKET, socket.SO_REUSEADDR, 1),
        (socket.SOL_SOCKET, socket.SO_RCVBUF, 32 << 10),
        (socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460),
        (socket.IPPROTO_TCP, socket.TCP_NODELAY, 1),
    ):
        s.setsockopt(level, option, value)
    return s


def spawn(work):
    tasks.add(task := asyncio.ensure_future(work))
    task.add_done_callback(tasks.discard)
    return task


async def pump(v, source, sink):
    loop = asyncio.get_running_loop()
    try:
        while data := await loop.sock_recv(source, max(rate[v] // 250, 4096) if v in rate else 65536):
            sent[v] += len(data)
            if v in rate:
                busy[v] = max(busy[v], time.monotonic() - 0.01) + len(data) / rate[v]
                await asyncio.sleep(busy[v] - time.monotonic())
            await loop.sock_sendall(sink, data)
    except OSError:
        pass


async def carry(near, target, a, b):
    with near, new_socket() as far:
        try:
            await asyncio.get_running_loop().sock_connect(far, (HOST, target))
        except OSError:
            return
        _, left = await asyncio.wait([spawn(pump(a, near, far)), spawn(pump(b, far, near))], return_when=asyncio.FIRST_COMPLETED)
        for task in left:
            task.cancel()
            await asyncio.wait([task])


async def serve(listener, *link):
    while True:
        spawn(carry((await asyncio.get_running_loop().sock_accept(listener))[0], *link))


async def main():
    global rate
    lines = asyncio.StreamReader(limit=1 << 24)
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(lines), sys.stdin)
    for port, *link in json.loads(await lines.readline()):
        listener = new_socket()
        listener.bind((HOST, port))
        listener.listen(64)
        spawn(serve(listener, *link))
    print("{}", flush=True)
    while line := await lines.readline():
        rate = dict(json.loads(line).get("rate", rate.items()))
        print(json.dumps(sent), flush=True)


asyncio.run(main())
