"""How requests are signed and sent, whatever they are about."""

import re
import threading
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import replace
from datetime import datetime
from functools import partial
from operator import itemgetter
from typing import Any, TypeVar
from urllib.parse import quote, urlencode

from .errors import GaveUpError, RefusedError
from .models import Receipt
from .nodes import REPLY_LIMIT, Call, Nodes, Witnesses, in_full, node_url
from .openapi import Problem
from .signing import SIGNATURE_USE, Kind, Request, Signature, Signer, expiry_past, timestamp
from .verifier import Verifier

T = TypeVar("T")
TIMEOUT = 120.0
PAGE_SIZE = 1000
UNKEYED = (Kind.PUBLISH, Kind.CREATE, Kind.ENROL, Kind.RETIRE)
CHANGE_IN_DOUBT = (
    "the change may have been made, and the webhooks have changed since it was first sent; "
    "list them, and send it again if you still want it"
)
IDENTITIES: dict[str, Callable[[Any], object]] = {
    "applications": itemgetter("name"),
    "contracts": itemgetter("id"),
    "questions": lambda q: (q["id"], q["status"] in ("pending", "accepted")),  # It may come once open, and again ended.
    "templates": itemgetter("name"),
    "watches": itemgetter("subject"),
}


class Session:
    def __init__(
        self, nodes: Nodes, verifier: Verifier, signer: Signer | None, timeout: float | None, validators: Mapping[str, int]
    ) -> None:
        self.nodes, self.verifier, self.signer = nodes, verifier, signer
        self.timeout, self.limits_waits = TIMEOUT if timeout is None else timeout, timeout is not None
        nodes.forget_fork = verifier.forget
        self._validators = {node_url(url): number for url, number in validators.items()}
        self._changing: dict[str, threading.Lock] = {}  # by node; held during a change of its webhooks

    @property
    def author(self) -> Signer:
        """The signer, for what cannot be done without one."""
        if not self.signer:
            raise ValueError("this needs an application's key or a token")
        return self.signer

    def deadline(self, timeout: float | None = None) -> float:
        return time.monotonic() + (self.timeout if timeout is None else timeout)

    def credentials(self, path: str) -> dict[str, str]:
        """The headers of a read, which has the application's credentials if there are any."""
        return self.signer.call("GET", path) if self.signer else {}

    def read(self, path: str, believe: Callable[[Any], T], word: Callable[[T], str | None] = lambda result: None) -> T:
        call = Call("GET", path, lambda reply, node: believe(reply), lambda: self.credentials(path), word=word)
        return self.nodes.anywhere(call, self.deadline())

    def look(self, path: str, name: str | None = None) -> Any:
        """Returns one node's word, or the list that it has under a name."""
        return self.read(path, lambda reply: list(reply[name] or ()) if name else reply)

    def agreed(self, path: str) -> Any:
        """Returns what over a third of the nodes report alike."""
        return self.read(path, dict, in_full)

    def pages(self, path: str, filters: Mapping[str, object], read: Callable[[str], Any] | None = None) -> Iterator[Any]:
        """Reads page after page, each from any node."""
        read = read or (lambda target: self.read(target, dict))
        page = read(path + query(filters))
        yield page
        while page.get("next"):
            page = read(path + query({**filters, "cursor": page["next"]}))
            yield page

    def items(
        self, path: str, name: str, filters: Mapping[str, object], read: Callable[[str], Any] | None = None
    ) -> Iterator[Any]:
        """Yields each item once, though a liar's cursor can rewind a list."""
        seen = set[object]()
        for page in self.pages(path, {**filters, "limit": PAGE_SIZE}, read):
            for item in page.get(name) or ():
                if (identity := IDENTITIES[name](item)) not in seen:
                    seen.add(identity)
                    yield item

    def request(self, kind: Kind, key: str = "", subject: str = "", body: str = "", **beside: Any) -> Request:
        if kind not in UNKEYED and not re.fullmatch("[!-~]{1,128}", key):
            raise ValueError("an idempotency key is 1 to 128 characters of printable ASCII, without spaces")
        # Links are signed as one line, so the signature would hold for other links, which a liar could carry.
        if any(not link or " " in link for link in beside.get("links") or ()):
            raise ValueError("a link is not empty, and has no spaces")
        return Request(kind, self.author.app, key, subject, body, **beside)

    def write(
        self,
        request: Request,
        path: str,
        body: str,
        believe: Callable[[Any, int], T],
        method: str = "POST",
        word: Callable[[T], str | None] = lambda result: None,
    ) -> T:
        """Believe is given a reply, and when the signature that it answers expires."""
        deadline, witnesses, date = self.deadline(), Witnesses(len(self.nodes.urls)), 0
        while True:
            witnesses.forget_refusals()
            signed = self.author.sign(request, expiry_past(date))
            headers = self.author.headers() | {"Tallyhall-Until": str(signed.until), "Tallyhall-Signature": signed.signature}
            headers["Tallyhall-Prove"] = "refusal"
            if request.key:
                headers["Idempotency-Key"] = request.key

            def heed(reply: Any, node: str, until: int = signed.until) -> T:
                return believe(reply, until)

            patient, urgent = request.kind == Kind.CREATE, request.kind == Kind.APPEAL
            call = Call(method, path, heed, headers.copy, body, patient=patient, write=True, urgent=urgent, word=word)
            call = replace(call, asks=request.kind == Kind.ASK, proves=partial(self._proves, request, signed))
            try:
                return self.nodes.anywhere(call, min(deadline, self.deadline(SIGNATURE_USE)), witnesses)
            except GaveUpError:
                if time.monotonic() >= deadline:
                    raise
            except RefusedError as refusal:
                date = self.verifier.expired(signed.until, refusal.problem)
                if not date:
                    raise

    def _proves(self, request: Request, signed: Signature, problem: Problem) -> bool:
        return self.verifier.expired(signed.until, problem) > 0 or self.verifier.refusal(request, signed.signature, problem)

    def receipt(self, reply: Any, request: Request) -> Receipt:
        return self.verifier.receipt(reply.get("receipt", {}).get("proof"), request)

    def acknowledge(self, request: Request, path: str, body: str = "", method: str = "POST") -> Receipt:
        """Makes a write whose reply proves only its receipt."""
        return self.take(request, path, body, lambda _, receipt: receipt, method)

    def take(self, request: Request, path: str, body: str, show: Callable[[Any, Receipt], T], method: str = "POST") -> T:
        """A receipt for an earlier signature takes witnesses, since it may be from a block that a recovery has given up."""

        def believe(reply: Any, until: int) -> tuple[T, str | None]:
            receipt = self.receipt(reply, request)
            return show(reply, receipt), None if self.verifier.status_in(receipt, until) else "taken"

        return self.write(request, path, body, believe, method, itemgetter(1))[0]

    def change_at(self, node: str, method: str, path: str, body: str = "") -> Any:
        """Changes a webhook, naming the serial that the change follows.

        So once this has returned, the node takes no copy of it, or of an earlier change.
        """
        # One at a time, so that a client's own changes do not put each other in doubt.
        with self._changing.setdefault(node_url(node), threading.Lock()):
            deadline = self.deadline()
            serial = self.call_at(node, "GET", "/v1/webhooks", deadline=deadline)["serial"]
            try:
                return self.call_at(node, method, path, body, serial, deadline)
            except RefusedError as error:
                if error.status == 409:  # Another copy may have come first, even one that a proxy made.
                    raise GaveUpError(CHANGE_IN_DOUBT) from error
                raise

    def call_at(
        self, node: str, method: str, path: str, body: str = "", serial: int | None = None, deadline: float | None = None
    ) -> Any:
        """Calls one node, by its URL. The call names that node's validator, so it is no good at another.

        The node is not asked for its number, since it could give another's.
        """
        number = self._validators.get(node_url(node))
        if number is None:
            raise ValueError(f"give the number of the validator at {node}, in validators")
        # A second copy of a change would only put the first in doubt, so its reply is waited for.
        patience = self.nodes.patience if serial is None else REPLY_LIMIT
        only, author = Nodes([node], patience, self.nodes.http), self.author
        target = path + query({"validator": number, "serial": serial})
        call = Call(method, target, lambda reply, _: reply, lambda: author.call(method, target, body), body)
        return only.anywhere(call, deadline or self.deadline())


def part(text: str) -> str:
    """Escapes one part of a path."""
    return quote(text, safe="")


def query(parameters: Mapping[str, object]) -> str:
    """Writes a query, with its question mark, leaving out what is None, false or empty."""

    def written(value: object) -> object:
        return timestamp(value) if isinstance(value, datetime) else "true" if value is True else value

    given = {name: written(v) for name, v in parameters.items() if v is not None and v is not False and v != ""}
    return "?" + urlencode(given) if given else ""


def packs(items: Sequence[str], most: int, limit: int) -> Iterator[range]:
    """Cuts JSON values into runs that each have so many at most, and fit in an array of limit bytes."""
    start, size = 0, len("[")
    for i, item in enumerate(items):
        needs = len(item.encode()) + len(",")
        if i > start and (size + needs > limit or i - start == most):
            yield range(start, i)
            start, size = i, len("[")
        size += needs
    if items:
        yield range(start, len(items))
