"""How much of a reply is read."""

import re
import time
from typing import NamedTuple

import httpx


class Bound(NamedTuple):
    """More than any true reply of a route holds, and so the most that a liar can make a client read there."""

    size: int
    values: int


SMALL = Bound(1 << 20, 32 << 10)  # one question, a receipt or a refusal
PAGE = Bound(8 << 20, 512 << 10)  # about 512 KiB, and one item more

# The first route that matches applies. JSON can spell one byte of an application's text as six.
ROUTES = {
    # Votes: dozens of rounds, of hundreds of seats.
    "^GET /v1/(history|questions/[^/]+/(record|export))$": Bound(64 << 20, 2 << 20),
    # Rows that are limited by their number, and not by the size of the reply.
    "^(POST /v1/(questions|changes|.+/checks)|GET /v1/(watches|contracts/[^/]+/history))$": Bound(32 << 20, 2 << 20),
    "^(GET /v1/(status|questions/[0-9a-f]+)|POST /v1/(questions|contracts|templates)/.+)$": SMALL,
}


def bound_of(method: str, target: str) -> Bound:
    route = f"{method} {target.partition('?')[0]}"
    return next((bound for pattern, bound in ROUTES.items() if re.match(pattern, route)), PAGE)


def read_within(response: httpx.Response, most: Bound, deadline: float) -> str:
    body, values = bytearray(), _Values()
    for piece in response.iter_bytes():
        body += piece
        values.add(piece)
        if len(body) > most.size or values.count > most.values or time.monotonic() > deadline:
            raise httpx.ReadError("the reply is too long, or too slow")
    return body.decode()  # Given bytes, json.loads would take UTF-16 too, in which the count is wrong.


class _Values:
    """Counts the values in JSON before it is parsed, since two bytes of it can take a hundred of memory."""

    def __init__(self) -> None:
        self.count, self._quotes, self._escape = 0, 0, b""

    def add(self, piece: bytes) -> None:
        plain = (self._escape + piece).replace(b"\\\\", b"").replace(b'\\"', b"")
        self._escape = b"\\" if plain.endswith(b"\\") else b""
        parts = plain.split(b'"')
        outside_strings = b"".join(parts[self._quotes % 2 :: 2])
        self._quotes += len(parts) - 1
        self.count += sum(map(outside_strings.count, b"[{,"))
