"""How a call finds a node that will answer it truly."""

import json
import logging
import math
import queue
import random
import threading
import time
from collections import defaultdict, deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from email.utils import parsedate_to_datetime
from http.cookiejar import DefaultCookiePolicy
from typing import Any, Generic, NamedTuple, TypeVar, cast

import httpx

from .bounds import SMALL, bound_of, read_within
from .errors import BadProofError, ForkError, GaveUpError, RefusedError
from .exchange import exchange
from .openapi import Problem
from .parsing import parse

T = TypeVar("T")
log = logging.getLogger("tallyhall")

MAX_IN_FLIGHT = 3  # unless witnesses are needed
KEPT = "kept"  # the word of a node that has acknowledged a text, if all else in its reply is proved
MOST_COPIES = 13  # With a third lying, so many random nodes all do with a chance under one in a million.
APPEAL_PATIENCE = 1.0
HURRY = 10  # A hurried call has so many times less patience.
REPLY_LIMIT = 20.0  # seconds; longer than an honest node takes to give up
REPORT_LIMIT = 3.0
REPORT_EVERY = 60.0  # Too few nodes may have been up to excuse a fork.
LONGEST_REST = 3600  # for which a Retry-After is heeded
GRUDGE = 60.0  # how long a node that was shown wrong is asked last


class Rests:
    """Until when each node has asked to be left alone by one call. A node speaks only for itself, so a liar can delay nobody."""

    def __init__(self, urls: Sequence[str]) -> None:
        self._urls = urls
        self._until: dict[str, float] = {}

    def note(self, node: str, error: object) -> None:
        """Heeds a node that is busy or unsure."""
        if not isinstance(error, RefusedError) or error.status not in (429, 503):
            return
        seconds = error.problem.get("retry_after_s")
        if isinstance(seconds, int):
            self._until[node] = time.monotonic() + max(self.left(node), min(seconds, LONGEST_REST))

    def left(self, node: str) -> float:
        return max(self._until.get(node, -math.inf) - time.monotonic(), 0)

    @property
    def wait(self) -> float:
        """How long it is until any node may be asked."""
        return 0 if len(self._until) < len(self._urls) else min(map(self.left, self._urls))


class Pace:
    """How long a client's latest questions waited for their receipts."""

    def __init__(self) -> None:
        self._latest = deque([0.0] * 16, maxlen=16)

    def note(self, seconds: float) -> None:
        self._latest.append(seconds)

    @property
    def overdue(self) -> float:
        """When a receipt is late even for the network as it is now. A copy sent sooner would only slow the log more.

        It follows the quickest quarter, which a third of the nodes cannot hold back.
        """
        latest = sorted(self._latest.copy())
        return min(2 * latest[len(latest) // 4], REPLY_LIMIT / 2)


@dataclass(frozen=True)
class Call(Generic[T]):
    """A request that any node can answer."""

    method: str
    path: str
    believe: Callable[[Any, str], T | None]
    """Takes the reply and its node. It raises if that is not to be believed, and returns None to ask again."""
    headers: Callable[[], dict[str, str]] = dict
    """Called for each attempt, since a signed read is good only for a while."""
    body: str = ""
    hold: float = 0
    """How long an honest node may wait on purpose."""
    patient: bool = False
    """It waits for busy nodes."""
    hurried: bool = False
    """A stream makes it for page after page, so a silent node must cost each little."""
    write: bool = False
    """Once its receipt is proved, no refusal counts."""
    urgent: bool = False
    """A window is running, so it must soon find a node that is honest and has room for it."""
    word: Callable[[T], str | None] = lambda result: None
    """What over a third of the nodes must agree on, if there is something in a reply that no proof covers."""
    rests: Rests | None = None
    """Those that outlast the call."""
    proves: Callable[[Problem], bool] | None = None
    """Whether a refusal is proved; it raises if the proof is false. Set if any one node may prove its reply."""
    asks: bool = False
    """It submits one question, and so shows the network's pace."""

    def heeds(self, refusal: RefusedError, answered: bool) -> bool:
        """Two nodes make a 429, and among many witnesses two liars would nearly always be met."""
        return not (self.patient or answered) if refusal.status == 429 else not (self.write and answered)


class Count(NamedTuple):
    given: int
    """How many nodes have said something, or 0 if the last had said it before."""
    needed: int
    spare: int = MAX_IN_FLIGHT - 1
    """How many more may be asked at once, in case some are slow."""

    @property
    def enough(self) -> bool:
        return self.given >= self.needed


class Witnesses:
    """What has no proof does not count until more nodes have said it than could be lying."""

    def __init__(self, among: int) -> None:
        self._among, self.beyond_liars = among, among // 3 + 1
        self.to_refuse = min(among, max(2, self.beyond_liars))
        self.reports: defaultdict[str, set[str]] = defaultdict(set)
        self._refusals: defaultdict[str, set[str]] = defaultdict(set)

    def report(self, word: str | None, node: str) -> Count:
        """Counts a report. One with no word is proved, and needs no other."""
        if word == KEPT:  # None more are sent a text, or liars would need only to be the quickest.
            return Count(_add(self.reports[word], node), min(self.beyond_liars, MOST_COPIES), spare=0)
        return Count(1, 1) if word is None else Count(_add(self.reports[word], node), self.beyond_liars)

    def refusal(self, error: RefusedError, node: str) -> Count:
        """Counts a refusal. Two are enough for "busy", since asking many more would add to the load."""
        busy = error.status == 429
        needed = min(self._among, 2) if busy else self.to_refuse
        unverified = (error.status, error.code) == (503, "unverified")  # It would be so however often it was sent.
        if not (400 <= error.status < 500 or unverified) or error.status == 408:
            return Count(0, needed)
        word = "busy" if busy else in_full([error.status, error.code, error.problem.get("salt")])
        return Count(_add(self._refusals[word], node), needed)

    @property
    def needs_many(self) -> bool:
        """Whether it is worth asking many nodes at once: some have spoken, and many must."""
        return bool(self.reports or self._refusals) and self.beyond_liars > MAX_IN_FLIGHT

    def forget_refusals(self) -> None:
        """A refusal is of one signature, and says nothing of the next."""
        self._refusals.clear()

    def retract(self, node: str) -> None:
        """A node that serves takes back its own refusal. It cannot take back another's, or liars could hide it."""
        for nodes in self._refusals.values():
            nodes.discard(node)

    def refusers(self) -> set[str]:
        return set().union(*self._refusals.values())


def _add(nodes: set[str], node: str) -> int:
    if node in nodes:
        return 0
    nodes.add(node)
    return len(nodes)


def in_full(reply: object) -> str:
    """Has witnesses agree on the whole of a reply."""
    return json.dumps(reply, sort_keys=True)


def node_url(url: str) -> str:
    """Gives a URL one spelling, since a node that is named twice would be two witnesses."""
    return str(httpx.URL(url)).rstrip("/")


class Nodes:
    def __init__(self, urls: Sequence[str], patience: float, http: httpx.Client) -> None:
        self.urls = list(dict.fromkeys(node_url(url) for url in urls))
        if not self.urls or not all(url.startswith(("http://", "https://")) for url in self.urls):
            raise ValueError("give a list of at least one node's URL")
        self.patience, self.http, self._pace = patience, http, Pace()
        http.cookies.jar.set_policy(DefaultCookiePolicy(allowed_domains=[]))  # A liar's would pile up, and reach other nodes.
        self._doubted: dict[str, float] = {}  # until when, for a false proof or for refusing what another then did
        self._alarm_lock = threading.Lock()
        self._alarm_raised, self._report_again = False, -math.inf
        self._excused = ""  # the last fork that was
        self.forget_fork: Callable[[ForkError], None] = lambda fork: None

    def doubt(self, node: str) -> None:
        self._doubted[node] = time.monotonic() + GRUDGE

    def raise_alarm(self, fork: ForkError) -> bool:
        """Once in a while, logs a fork and shows it to every node, each of which halts.

        It returns False if over a third of them say that their operators have dealt with it, as they do after a recovery.
        """

        def excuses(node: str) -> bool:
            try:
                self._once(node, report, REPORT_LIMIT)
            except Exception as error:  # A hostile reply can fail in any way.
                return isinstance(error, RefusedError) and error.status == 422
            return False

        report = Call("POST", "/v1/forks", lambda reply, node: True, body=json.dumps(fork.evidence))
        with self._alarm_lock:
            if (self._alarm_raised and time.monotonic() < self._report_again) or report.body == self._excused:
                return self._alarm_raised
            with ThreadPoolExecutor(64) as pool:
                self._alarm_raised = sum(pool.map(excuses, self.urls)) < Witnesses(len(self.urls)).to_refuse
            if self._alarm_raised:
                self._report_again = time.monotonic() + REPORT_EVERY
                log.critical("%s: %s", fork, report.body)
            else:
                log.warning("a node has shown a proof from a history that the network gave up: %s", report.body)
                self._excused = report.body
            return self._alarm_raised

    def tour(self, rests: Rests) -> Iterator[str]:
        """Visits every node in a random order, the doubted last, again and again. It skips those that rest, unless all do."""
        while True:
            now = time.monotonic()
            order = sorted(self.urls, key=lambda url: (self._doubted.get(url, -math.inf) > now, random.random()))
            yield from (node for node in order if not rests.left(node) or rests.wait)

    def anywhere(self, call: Call[T], deadline: float, witnesses: Witnesses | None = None) -> T:
        """Makes the call at one node after another, until a reply is believed or enough nodes refuse.

        A slow node is not abandoned, only joined by the next, so each attempt has a thread.
        """
        replies: queue.SimpleQueue[tuple[str, float, T | Exception | None]] = queue.SimpleQueue()
        rests = call.rests or Rests(self.urls)
        witnesses, tour = witnesses or Witnesses(len(self.urls)), self.tour(rests)
        in_flight, hasty = 0, 0  # hasty: attempts in a row that came back at once, and in vain
        wanted, heard = 1, 0  # heard: the most witnesses that any word has had; so many more may be in flight
        began = next_at = time.monotonic()
        last: Exception | None = None
        busy: RefusedError | None = None  # It stands once all who were asked have replied, since one may take the request.
        while (now := time.monotonic()) < deadline:
            if busy and not witnesses.reports:
                if not in_flight:
                    raise busy
                next_at = deadline
            urgent = call.urgent and not witnesses.reports
            patience, doublings, width = self._hedging(call, urgent)
            next_at = max(next_at, now + rests.wait)
            if now >= next_at:
                next_at = now + patience * 2 ** min(in_flight, doublings)
                for _ in range(min(wanted, width + heard - in_flight)):
                    in_flight, began = in_flight + 1, now
                    threading.Thread(target=self._attempt, args=(next(tour), call, replies), daemon=True).start()
                wanted = 1
            try:
                node, sent, outcome = replies.get(timeout=min(next_at, deadline) - now)
            except queue.Empty:
                continue
            if isinstance(outcome, ForkError):
                raise outcome
            count = Count(0, 1)
            if isinstance(outcome, Exception):
                last = outcome
                rests.note(node, None if urgent else outcome)
                if isinstance(outcome, RefusedError) and call.heeds(outcome, answered=bool(witnesses.reports)):
                    count = Count(1, 1) if outcome.proved else witnesses.refusal(outcome, node)
                    if count.enough and (outcome.status != 429 or urgent):
                        raise outcome
                    busy = outcome if count.enough else busy
            elif outcome is not None:
                with suppress(Exception):  # A hostile reply can fail in any way, and costs only this attempt.
                    count = witnesses.report(call.word(outcome), node)
                if count.enough:
                    for other in witnesses.refusers() - {node}:
                        self.doubt(other)
                    return outcome
            in_flight -= 1
            if in_flight and not count.given and 0 < call.hold <= time.monotonic() - sent:
                continue  # Its hold has run out, and another's has not.
            hasty = 0 if count.given or time.monotonic() - began > self.patience / 2 else hasty + 1
            delay, missing, heard = backoff(hasty), count.needed - count.given, max(heard, count.given)
            # As many more are asked as have spoken, so one liar costs a call one request.
            wanted = max(1, min(count.given, missing - in_flight))
            unprovable = not call.proves and not isinstance(outcome, Exception)
            if count.given and (unprovable or not count.spare):  # The rest must be asked whatever a liar does.
                heard, wanted = count.needed, max(1, missing - in_flight)
            if count.given and in_flight >= missing + count.spare:  # Enough have been asked, unless some are silent.
                delay, wanted = patience, missing
            next_at = time.monotonic() + delay
        raise GaveUpError("time ran out" + (f"; the last failure was: {last}" if last else "")) from last

    def _hedging(self, call: Call[T], urgent: bool) -> tuple[float, int, int]:
        """Returns how long to wait before another node is asked too, how often that doubles, and how many may be waited on."""
        if urgent:
            return min(self.patience, APPEAL_PATIENCE), 0, MOST_COPIES
        if call.hurried:
            return self.patience / HURRY, 2, MAX_IN_FLIGHT
        if call.hold:  # A liar can hold too.
            return self.patience, 2, MOST_COPIES
        # When several nodes are slow it is the network, and each copy of a request slows it more.
        return max(self.patience, self._pace.overdue if call.proves else 0), 2, MAX_IN_FLIGHT

    def _attempt(self, node: str, call: Call[T], replies: "queue.SimpleQueue[tuple[str, float, T | Exception | None]]") -> None:
        sent = time.monotonic()
        try:
            reply = self._once(node, call, call.hold + REPLY_LIMIT)
            if call.asks:
                self._pace.note(time.monotonic() - sent)
            replies.put((node, sent, reply))
        except Exception as error:  # A hostile reply can fail in any way, and costs only this attempt.
            replies.put((node, sent, self.note(node, error)))

    def note(self, node: str, error: Exception) -> Exception:
        """Acts on what a failure shows about a node, or about the network, and returns what is left of it."""
        log.debug("%s failed: %r", node, error)
        if isinstance(error, ForkError) and not self.raise_alarm(error):
            self.forget_fork(error)
            return BadProofError("its proof, or an earlier one, is from a history that the network gave up")
        if isinstance(error, BadProofError):
            self.doubt(node)
        return error

    def _once(self, node: str, call: Call[T], limit: float) -> T | None:
        deadline = time.monotonic() + limit
        headers = {"Content-Type": "application/json"} | call.headers()
        with exchange(self.http, call.method, node + call.path, headers, limit, call.body) as response:
            try:
                check_status(response, deadline)
            except RefusedError as refusal:
                refusal.proved = bool(call.proves and call.proves(refusal.problem))
                raise
            return call.believe(parse(read_within(response, bound_of(call.method, call.path), deadline) or "{}"), node)


def check_status(response: httpx.Response, deadline: float) -> None:
    if response.is_success:
        return
    problem = {"title": response.reason_phrase, "code": ""}
    with suppress(ValueError, TypeError):  # A proxy may answer in HTML.
        problem |= json.loads(read_within(response, SMALL, deadline))
    told = {"status": response.status_code}
    with suppress(ValueError, OverflowError):  # Anything else asks for nothing.
        after = response.headers.get("Retry-After", "")
        told["retry_after_s"] = (
            int(after) if after.isdigit() else math.ceil(parsedate_to_datetime(after).timestamp() - time.time())
        )
    raise RefusedError(well_typed(problem | told))


def well_typed(problem: Any) -> Problem:
    """Raises unless the members that the client acts on have their types, so that nothing need fail later."""
    types = {"title": str, "code": str, "detail": str, "salt": str, "retry_after_s": int}
    if not all(isinstance(problem[name], kind) for name, kind in types.items() if name in problem):
        raise httpx.DecodingError(f"it answered {problem['status']}, with a malformed problem")
    return cast(Problem, problem)


def backoff(failures: int) -> float:
    """Keeps a client from spinning while every node fails at once."""
    return 0 if failures < 3 else 0.015 * (1 << min(failures - 3, 5)) * (1 + random.random())
