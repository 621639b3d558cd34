"""Follows events from one node after another."""

import time
from collections.abc import Callable, Iterator, Mapping

import httpx
from httpx_sse import EventSource, ServerSentEvent

from .errors import ForkError, RefusedError
from .models import Event
from .nodes import Refusals, backoff, check_status
from .session import Session, query

MAX_EVENT = 256 << 10


def follow(
    session: Session, after: str, filters: Mapping[str, str | None], check: Callable[[Event], None] | None = None
) -> Iterator[Event]:
    """Never ends by itself. If check raises, the node is left for another."""
    nodes = session.nodes
    failures, refusals = 0, Refusals(len(nodes.urls))
    for node in nodes.tour():
        try:
            for message in _messages(session, node, "/v1/events" + query({"after": after, **filters})):
                refusals = Refusals(len(nodes.urls))
                if not message.data:
                    if after == "now" and message.id:
                        after = message.id  # The next node must begin where this one did.
                    continue
                event = session.verifier.event(message.json())
                if check:
                    check(event)
                after, failures = event.id, 0
                yield event
        except Exception as error:  # A hostile reply can fail in any way, and costs only this visit.
            nodes.note(node, error)
            if isinstance(error, ForkError) or nodes.http.is_closed:
                raise
            if isinstance(error, RefusedError) and error.status != 429 and refusals.settled(error.status, node):
                raise
        failures += 1
        time.sleep(backoff(failures))


def _messages(session: Session, node: str, target: str) -> Iterator[ServerSentEvent]:
    """Ends when the node goes quiet. Heartbeats do not count, since a node that withholds results can send them."""
    quiet = 3 * session.nodes.patience
    deadline, unparsed = time.monotonic() + quiet, 0

    def bounded(response: httpx.Response) -> Iterator[bytes]:
        nonlocal unparsed
        for piece in response.iter_bytes():
            if unparsed > MAX_EVENT or time.monotonic() > deadline:
                raise httpx.ReadError("the stream has gone quiet, or an event is too long")
            unparsed += len(piece)
            yield piece

    headers = session.credentials(target) | {"Accept-Encoding": "identity"}
    with session.nodes.http.stream("GET", node + target, headers=headers, timeout=quiet, follow_redirects=False) as response:
        check_status(response, deadline)
        events = httpx.Response(200, headers={"Content-Type": "text/event-stream"}, content=bounded(response))
        for message in EventSource(events).iter_sse():
            unparsed = 0
            yield message
            if message.data:
                deadline = time.monotonic() + quiet
