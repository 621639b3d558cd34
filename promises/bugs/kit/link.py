"""A client's link of so many bytes a second each way, which its connections share equally. What a client has abandoned costs nothing.

usage: link.py HOST UP DOWN FRONT:BACK...
"""

import asyncio
import sys
import time

HOST, PIECE = sys.argv[1], 2800


class Wire:
    def __init__(self, rate):
        self.rate, self.free = float(rate), 0

    async def carry(self, size):
        self.free = max(self.free, time.monotonic() - 0.02) + size / self.rate
        await asyncio.sleep(self.free - time.monotonic())


UP, DOWN = Wire(sys.argv[2]), Wire(sys.argv[3])


async def pipe(reader, writer, wire, abandons):
    pieces = asyncio.Queue()

    async def send():
        while piece := await pieces.get():
            await wire.carry(len(piece))
            writer.write(piece)

    sending = asyncio.ensure_future(send())
    try:
        while piece := await reader.read(PIECE):
            pieces.put_nowait(piece)
    except OSError:
        pass
    except asyncio.CancelledError:
        abandons = True
    pieces.put_nowait(b"")
    if abandons:
        sending.cancel()
    else:
        await sending


async def main():
    for pair in sys.argv[4:]:
        front, back = map(int, pair.split(":"))

        async def connect(reader, writer, back=back):
            from_node, to_node = await asyncio.open_connection(HOST, back)
            both = [asyncio.ensure_future(pipe(*way)) for way in ((reader, to_node, UP, True), (from_node, writer, DOWN, False))]
            for task in (await asyncio.wait(both, return_when=asyncio.FIRST_COMPLETED))[1]:
                task.cancel()
            writer.close()
            to_node.close()

        await asyncio.start_server(connect, HOST, front, backlog=1024)
    print("ready", flush=True)
    await asyncio.Event().wait()


asyncio.run(main())
