"""One request and its reply, within a time that no node can stretch."""

import ssl
import time
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from typing import Any, Self

import httpx

WRITE_PIECE = 16 << 10  # so small that a node cannot take it bit by bit


class _Limit(float):
    """Seconds for a whole exchange.

    httpx gives its timeout afresh to each read, and many reads may pass before it returns anything, as with a header that
    never ends. So the timeout carries the deadline down to the connection, which may have served other requests before.
    """

    deadline: float

    def __new__(cls, seconds: float) -> Self:
        limit = super().__new__(cls, seconds)
        limit.deadline = time.monotonic() + seconds
        return limit


def _left(timeout: float | None) -> float | None:
    if not isinstance(timeout, _Limit):
        return timeout
    left = timeout.deadline - time.monotonic()
    if left <= 0:
        raise httpx.TimeoutException("the node is too slow")
    return left


def _heed_limits(event: str, info: Mapping[str, Any]) -> None:
    """Has each new connection keep to a `_Limit`. httpx shows its connections only to such a tracer."""
    if not event.endswith((".connect_tcp.complete", ".connect_unix_socket.complete", ".start_tls.complete")):
        return
    connection = info["return_value"]
    read, write = connection.read, connection.write

    def read_in_time(max_bytes: int, timeout: float | None = None) -> Any:
        return read(max_bytes, _left(timeout))

    def write_in_time(buffer: bytes, timeout: float | None = None) -> None:
        for start in range(0, len(buffer), WRITE_PIECE):
            write(buffer[start : start + WRITE_PIECE], _left(timeout))

    connection.read, connection.write = read_in_time, write_in_time
    if event == "connection.start_tls.complete" and isinstance(sock := connection.get_extra_info("socket"), ssl.SSLSocket):
        _heed_in_tunnel(sock)


def _heed_in_tunnel(sock: Any) -> None:
    """Through a proxy that itself speaks TLS, httpx sets one timeout and then receives until it has a whole record."""
    recv, settimeout = sock.recv, sock.settimeout
    limit: float | None = None

    def set_limit(timeout: float | None) -> None:
        nonlocal limit
        limit = _Limit(timeout) if timeout and not isinstance(timeout, _Limit) else timeout
        settimeout(timeout)

    def recv_in_time(max_bytes: int) -> Any:
        settimeout(_left(limit))
        return recv(max_bytes)

    sock.recv, sock.settimeout = recv_in_time, set_limit


@contextmanager
def exchange(
    http: httpx.Client, method: str, url: str, headers: Mapping[str, str], limit: float, body: str | None = None
) -> Iterator[httpx.Response]:
    """Yields a reply whose body has yet to be read. It refuses a compressed one, of which a few bytes can fill the memory."""
    with http.stream(
        method,
        url,
        headers={**headers, "Accept-Encoding": "identity"},
        content=body,
        timeout=_Limit(limit),
        follow_redirects=False,
        extensions={"trace": _heed_limits},
    ) as response:
        if response.headers.get("Content-Encoding", "").lower() not in ("", "identity"):
            raise httpx.DecodingError("the reply is compressed, though it was asked not to be")
        yield response
