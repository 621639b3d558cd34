"""Follows events from one node after another."""

import re
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import replace
from typing import Any

import httpx
from httpx_sse import EventSource, ServerSentEvent

from .errors import BadProofError, ForkError, RefusedError
from .exchange import exchange
from .models import Event, Open
from .nodes import Call, Rests, Witnesses, backoff, check_status
from .parsing import parse
from .scope import in_scope
from .session import Session, query
from .standing import Standing

MAX_EVENT = 256 << 10
NOTICES_IN_TURN = 10_000  # that are taken from one node, before another must bear them out
MAX_NOTICES = 100_000  # that are remembered until then
RECOVERED_SEQS = 10**14  # The results after a recovery, and no others, are numbered from above this.
EVENT_ID = re.compile(r"[0-9]{1,18}(-[0-9]{1,18}-[0-9]{1,9})?")


def events(session: Session, after: str, types: Sequence[str], filters: Mapping[str, str]) -> Iterator[Event]:
    """Yields events of any type. Results must come in order."""
    start = _present(session) if after == "now" else after or "0"
    last = _place(start)[0]
    untold: str | None = None

    def earlier(refused: str) -> str:
        nonlocal last
        if "-" not in refused:
            last = 0
        return str(last)

    def check(event: Event, _node: str) -> None:
        nonlocal last, untold
        if event.missed_after:  # Not from where the node says, or a liar could have results repeated or skipped.
            untold = untold or str(last)
        if not isinstance(event.question, Open):
            if event.question.seq <= last:
                raise BadProofError(f"result {event.id} does not follow {last}")
            last = event.question.seq

    # Results are fetched even if they are not wanted, since they move the cursor at once.
    fetched = [*types, "question.final", "question.undetermined"] if types else []
    for event in follow(
        session, start, {**filters, "types": ",".join(fetched)}, check, earlier if after == "now" else None, scans=True
    ):
        if not types or event.type in types:
            yield replace(event, missed_after=untold)
            untold = None


class _Cursor:
    """A false id must not move a cursor, or it would blind the client at every node."""

    def __init__(self, after: str, among: int) -> None:
        self.after = after
        self.scanned: dict[str, str] = {}  # how far past it each node says that it has looked, which only that node is told
        self._notices = Witnesses(among)  # the events since then, which each node sends again
        self._firsts: defaultdict[str, list[str]] = defaultdict(list)  # of each node, which no other's junk can crowd out
        self._share = MAX_NOTICES // 2 // among

    def advance(self, event: Event, node: str) -> bool:
        """Moves on if an event is proved, or has enough witnesses. Returns whether it is new."""
        proved, known = not isinstance(event.question, Open), self._notices.reports
        if proved:
            known.clear()
        elif len(known) == MAX_NOTICES:
            known.clear()
            for sender, names in self._firsts.items():
                for name in names:
                    self._notices.report(name, sender)
        name = f"{event.id} {event.type} {event.question.id}"[:128]
        is_new = name not in known
        if self._notices.report(None if proved else name, node).enough:
            self.after = event.id
            known.pop(name, None)
            self._firsts.clear()
            self.scanned.clear()
        elif len(self._firsts[node]) < self._share:
            self._firsts[node].append(name)
        return is_new


def _present(session: Session) -> str:
    """The earliest place that over a third of the nodes give for "now". A liar can make it early, but not late."""
    path = "/v1/events/page?after=now"
    places: list[str] = []

    def believe(page: Any, node: str) -> bool:
        if not EVENT_ID.fullmatch(page["next"]):
            raise BadProofError("that is no event's id")
        places.append(page["next"])
        return True

    call = Call("GET", path, believe, lambda: session.credentials(path), patient=True, word=lambda _: "answered")
    session.nodes.anywhere(call, session.deadline())
    return min(places, key=_place)


def _place(id: str) -> list[int]:
    """The numbers by which ids are ordered. The first is the last result's seq."""
    return [int(number) for number in id.split("-")]


def follow(
    session: Session,
    after: str,
    filters: Mapping[str, str | None],
    check: Callable[[Event, str], None],
    earlier: Callable[[str], str] | None = None,
    scans: bool = False,
) -> Iterator[Event]:
    """Never ends by itself. If check raises, the node is left for another.

    It begins earlier, if it may, when the nodes find after invalid. A liar may have put "now" in what a recovery gave up.

    With scans, each node goes on from where it says that it had looked, since the next event may be more than a turn away.
    A stream takes no node's word, and the nodes find its results by an index.
    """
    nodes = session.nodes
    cursor = _Cursor(after, len(nodes.urls))
    failures, witnesses = 0, Witnesses(len(nodes.urls))
    rests, standing = Rests(nodes.urls), Standing(session, filters)
    for node in nodes.tour(rests):
        notices, start = 0, cursor.scanned.get(node, cursor.after)
        try:
            for message in _messages(session, node, "/v1/events" + query({"after": start, **filters})):
                witnesses.retract(node)
                if not message.data:
                    if scans and EVENT_ID.fullmatch(message.id):
                        cursor.scanned[node] = message.id
                    continue
                event = session.verifier.event(parse(message.data))
                if not isinstance(event.question, Open):
                    if not in_scope(session, filters, vars(event.question)):
                        raise BadProofError(f"result {event.id} is not among those that were asked for")
                    standing.confirm(event.question, cursor.after)
                check(event, node)
                failures = 0
                if cursor.advance(event, node):
                    yield event
                notices += isinstance(event.question, Open)
                if notices == NOTICES_IN_TURN:
                    break
        except Exception as error:  # A hostile reply can fail in any way, and costs only this visit.
            left = nodes.note(node, error)
            rests.note(node, error)
            if isinstance(left, ForkError) or nodes.http.is_closed:
                raise
            if isinstance(error, RefusedError) and error.status == 422 and node in cursor.scanned:
                del cursor.scanned[node]  # A recovery may have given up that place, and none of the reader's.
            elif isinstance(error, RefusedError) and error.status != 429 and witnesses.refusal(error, node).enough:
                if error.status != 422 or cursor.after != after or after == "0" or earlier is None:
                    raise
                cursor.after = after = earlier(after)
                witnesses.forget_refusals()
        failures += 1
        time.sleep(max(backoff(failures), rests.wait))


def _messages(session: Session, node: str, target: str) -> Iterator[ServerSentEvent]:
    """Ends with the node's turn. Nothing makes that longer, since a node that withholds results can let them out one by one."""
    turn = 3 * session.nodes.patience
    deadline, unparsed = time.monotonic() + turn, 0

    def bounded(response: httpx.Response) -> Iterator[bytes]:
        nonlocal unparsed
        for piece in response.iter_bytes():
            if unparsed > MAX_EVENT or time.monotonic() > deadline:
                raise httpx.ReadError("it is another node's turn, or an event is too long")
            unparsed += len(piece)
            yield piece

    with exchange(session.nodes.http, "GET", node + target, session.credentials(target), turn) as response:
        check_status(response, deadline)
        yield ServerSentEvent()  # The node serves, even if it has nothing to say.
        events = httpx.Response(200, headers={"Content-Type": "text/event-stream"}, content=bounded(response))
        for message in EventSource(events).iter_sse():
            unparsed = 0
            yield message
