"""Large requests share the client's uplink. If too many go at once, each is cut off before any has arrived."""

import time
from collections import deque
from collections.abc import Callable, Iterable
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from typing import TypeVar

from .nodes import REPLY_LIMIT

Lot = TypeVar("Lot")
QUICK = REPLY_LIMIT / 10  # One that is done so soon makes room for another.
SLOW = 4 * QUICK  # One that takes so long halves the room.


def each_lot(lots: Iterable[Lot], most: int, send: Callable[[Lot], None]) -> None:
    """Begins with one lot at a time, and goes up to most while they are quick.

    It starts no more after a failure, and lets those under way end, so that their fate is known.
    """
    left, room, began = deque(lots), 1, dict[Future[None], float]()
    with ThreadPoolExecutor(most) as pool:
        while left or began:
            while left and len(began) < room:
                began[pool.submit(send, left.popleft())] = time.monotonic()
            for done in wait(began, return_when=FIRST_COMPLETED).done:
                done.result()
                took = time.monotonic() - began.pop(done)
                if took < QUICK:
                    room = min(room + 1, most)
                elif took > SLOW:
                    room = max(room // 2, 1)
