"""The client."""

import json
import os
import time
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import Any, Literal, Self, Unpack, cast, overload
from uuid import uuid4

import httpx

from . import asking
from . import openapi as api
from .bundler import Bundler
from .errors import BadProofError, GaveUpError, RefusedError, UndeterminedError
from .models import Acknowledged, Ended, Event, Filter, Final, Open, Question, Receipt, Row, Undetermined
from .nodes import Nodes, Witnesses
from .office import Office
from .policies import Policies
from .reading import believed, read
from .respell import is_in_bounds, respelled
from .session import Session, part
from .signing import Kind, Signer, compact, question_id, text_hash
from .standing import RESULT_TYPES
from .status import submit, witnessed_page
from .stream import RECOVERED_SEQS, events, follow
from .verifier import Verifier


class Tallyhall(Policies, Office):
    """Knows several nodes, and relies on none of them. Every write is safe to repeat. Threads may share it.

    Args:
        nodes: Base URLs. Give four or more: with one or two, what has no proof is a single node's word.
        network, public_key: The network's id and public key, in hexadecimal, from its founders.
        token, app, key: Writes and private reads need a token, or else an application and its key. Neither is sent.
        validators: The number of the validator at each URL where there is to be a webhook, from its operator or the founders.
        patience: Seconds with one node before another is asked too.
        timeout: Seconds before a call gives up; for a bulk call, seconds without progress. Streams have no limit.
            Without it that is 120, and a wait for a question goes on while nodes reply.
        http: For proxies and certificates. It is closed with the client.
    """

    def __init__(
        self,
        nodes: Sequence[str],
        *,
        network: str,
        public_key: str,
        token: str | None = None,
        app: str | None = None,
        key: str | None = None,
        validators: Mapping[str, int] | None = None,
        patience: float = 3,
        timeout: float | None = None,
        http: httpx.Client | None = None,
    ) -> None:
        if key and not app:
            raise ValueError("a key needs the name of its application")
        signer = Signer(network, key, app) if key else Signer.of_token(network, token) if token else None
        if app and signer and signer.app != app:
            raise ValueError(f"the token is not {app}'s")
        self.verifier = Verifier(network, public_key)
        http = http or httpx.Client(limits=httpx.Limits(max_connections=None, max_keepalive_connections=32))
        self._session = Session(Nodes(nodes, patience, http), self.verifier, signer, timeout, validators or {})
        self._bundler = Bundler(self._session)

    @classmethod
    def from_dev(cls, directory: str | os.PathLike[str] | None = None, *, timeout: float | None = None) -> Self:
        """Connects to the network that `tallyhall dev` is running in a directory: by default $TALLYHALL_DIR, or else .tallyhall.

        It acts as that network's demo application, unless $TALLYHALL_TOKEN holds another's token.
        """
        file = Path(directory or os.environ.get("TALLYHALL_DIR") or ".tallyhall", "dev.json")
        if not file.exists():
            raise FileNotFoundError(f"no dev network is running in {file.parent}; start one with `tallyhall dev`")
        dev = json.loads(file.read_bytes())
        nodes = {node["url"]: number for number, node in enumerate(dev["nodes"])}
        token = os.environ.get("TALLYHALL_TOKEN") or dev["token"]
        return cls(
            list(nodes), network=dev["network"], public_key=dev["public_key"], token=token, validators=nodes, timeout=timeout
        )

    def close(self) -> None:
        self._session.nodes.http.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def ask(
        self,
        contract: str,
        key: str,
        args: Mapping[str, Any] | None = None,
        *,
        metadata: Mapping[str, Any] | None = None,
        links: Sequence[str] = (),
        statement: str = "",
    ) -> Acknowledged:
        """Returns once the question is on the log. `Row` says what each argument is.

        Asks from several threads that come within 10 ms of each other share a signature, for which they wait that long.
        """
        submission = asking.Submission(self._session, Row(contract, key, args or {}, metadata, links, statement))
        try:
            return self._bundler.ask(submission) or submission.send()
        except RefusedError as refusal:
            return submission.send_as_before(refusal)

    def decide(
        self,
        contract: str,
        key: str,
        args: Mapping[str, Any] | None = None,
        *,
        metadata: Mapping[str, Any] | None = None,
        links: Sequence[str] = (),
        statement: str = "",
        timeout: float | None = None,
    ) -> Final:
        """Asks a question and waits for its end. It returns only a proved, final answer."""
        asked = self.ask(contract, key, args, metadata=metadata, links=links, statement=statement)
        return self.wait(asked.id, timeout=timeout)

    def ask_one_off(self, key: str, **question: Unpack[api.OneOffBody]) -> Acknowledged:
        """`ask`, for a question that needs no template or contract."""
        args: dict[str, Any] = dict(sorted(question.items()))  # A repeat must have the same bytes.
        metadata = args.pop("metadata", None)
        return self.ask("@" + question_id(self._session.author.app, key), key, args, metadata=metadata)

    def decide_one_off(self, key: str, *, timeout: float | None = None, **question: Unpack[api.OneOffBody]) -> Final:
        """`decide`, for a question that needs no template or contract.

        Its answer is `{"value": ...}`, unless its outcome is unresolved. This waits out its `appeal_window`.
        By default that is one second, or with `appellants` the network's, which may be hours.
        """
        return self.wait(self.ask_one_off(key, **question).id, timeout=timeout)

    def ask_all(self, rows: Iterable[Row]) -> list[asking.RowResult]:
        """Asks any number of questions, which reach the log in no particular order.

        Each row's place in the result has its question, or the error that it alone met.
        If this raises, send them all again.
        """
        return asking.ask_all(self._session, list(rows))

    def retry(self, id: str) -> Acknowledged:
        """Asks an unresolved claim again, and returns the new question. It asks nothing twice, so after any error call it again.

        It is refused with the code `conflict` if a new question could be paid twice, or would not be the same claim.
        """
        rows = self._session.agreed(f"/v1/questions/{part(id)}/retry")["questions"]
        return [self.ask(**row) for row in rows][-1]

    def adjust(self, id: str, answer: Mapping[str, Any], *, reason: str = "") -> Acknowledged:
        """Rules on an unresolved claim, as its policy's adjuster. After any error, call it again.

        The answer has the facts, as a result would show them, and the policy works out the sum.
        It returns a new question, which both sides can appeal.
        """
        claim = self.get(id)
        if isinstance(claim, Open):
            raise ValueError(f"question {id} has not ended")
        asked_at = claim.args.get("@ruling", {}).get("asked_at", claim.asked_at.isoformat())
        args = respelled(claim.args) | {"@ruling": {"claim": id, "asked_at": asked_at, "answer": dict(answer)}}
        key = f"{id}/dated-ruling" if self.adjustment(id).get("signed") else f"{id}/ruling"
        metadata = respelled(claim.metadata) if is_in_bounds(claim.metadata) else None
        return self.ask(claim.contract, key, args, metadata=metadata, links=claim.links, statement=reason)

    def appeal(
        self, id: str, key: str, reason: str = "", *, links: Sequence[str] = (), overturns: int | None = None
    ) -> Acknowledged:
        """Asks for an accepted outcome to be heard again. Each appeal needs a key of its own.

        The validators read the sources afresh, and the links too; the reason is only for people.
        Give the `overturns` that you read with the answer, or 0 if it had none, to appeal that answer or none.
        Without it, this appeals the one that stands during the call.
        """
        answer, deadline = overturns or 0, self._session.deadline()
        while time.monotonic() < deadline:
            try:
                return self._appeal(id, key, reason, links, answer)
            except RefusedError as refusal:
                if refusal.code != "answer_changed" or overturns is not None:
                    raise
            answer += 1
        raise GaveUpError("time ran out, and the answer was still said to have changed")

    def _appeal(self, id: str, key: str, reason: str, links: Sequence[str], overturns: int) -> Acknowledged:
        def send(salt: str) -> Acknowledged:
            request = self._session.request(
                Kind.APPEAL, key, id, links=links, text_hash=text_hash(reason, salt), overturns=overturns
            )
            sent = {"reason": reason, "links": list(links), "overturns": overturns} | ({"salt": salt} if reason else {})

            def believe(reply: api.Question) -> Acknowledged:
                return Acknowledged(believed(self._session, reply, id), self._session.receipt(reply, request))

            return submit(self._session, request, f"/v1/questions/{part(id)}/appeals", compact(sent), believe)

        try:
            return send(self._session.author.salt(Kind.APPEAL, key, id))
        except RefusedError as refusal:
            return send(asking.first_salt(refusal))

    def get(self, id: str) -> Question:
        """Returns a question as it stands. An open one is proved to have stood so during the call."""
        return read(self._session, id).question

    @overload
    def wait(self, id: str, until: Literal["final"] = "final", *, timeout: float | None = None) -> Final: ...
    @overload
    def wait(self, id: str, until: Literal["accepted", "heard"], *, timeout: float | None = None) -> Open | Final: ...
    def wait(self, id: str, until: str = "final", *, timeout: float | None = None) -> Open | Final:
        """Waits until a question has got this far. If it ends with no answer, this raises UndeterminedError."""
        question = read(self._session, id, until, timeout).question
        if isinstance(question, Undetermined):
            raise UndeterminedError(question)
        return question

    def stream(self, after: int = 0) -> Iterator[Ended]:
        """Yields every question that ends on the application's own contracts: each once, in order and proved.

        `after` is the `seq` of the last that you have. It moves to another node when one fails, lies
        or skips, and every few seconds.
        """
        owner = self._session.author.app
        served = Witnesses(len(self._session.nodes.urls))

        def check(event: Event, node: str) -> None:
            nonlocal after
            q = event.question
            if isinstance(q, Open) or not q.previous <= after < q.seq or q.owner != owner:
                raise BadProofError(f"event {event.id} is not the next result after {after}")
            # Either after was another owner's result, or a recovery has undone it. Then no honest node serves from it.
            if q.previous < after and q.seq > RECOVERED_SEQS and not served.report(str(after), node).enough:
                raise LookupError(f"too few nodes have shown that result {after} stands")
            after = q.seq

        results = {"owner": owner, "types": RESULT_TYPES}
        return (cast(Ended, event.question) for event in follow(self._session, str(after), results, check))

    def events(self, after: str = "0", *, types: Sequence[str] = (), contract: str = "", owner: str = "") -> Iterator[Event]:
        """Yields what happens to your questions, or to those of a contract or an owner, after an event's id or "now".

        Results are proved. The other events are one node's word, and a node could leave any
        event out, so keep books by `stream`. To resume, keep the `id` of the last result: any other may be false.
        """
        return events(self._session, after, types, {"contract": contract, "owner": owner})

    def statements(self, id: str) -> list[api.Statement]:
        """Returns what the parties wrote about a question, as over a third of the nodes report it. Only they may read it."""
        return asking.statements(self._session, id)

    def erase(self, contract: str, id: str) -> Receipt:
        """Has the validators destroy what was written about a question: all of it for the owner, or else one's own."""
        request = self._session.request(Kind.ERASE, uuid4().hex, contract, id)
        return self._session.acknowledge(request, f"/v1/questions/{part(id)}/erasures?contract={part(contract)}")

    # What follows is one node's word, but for the statuses in a list. It is for looking, and not for paying.

    def record(self, id: str) -> api.Record:
        return cast(api.Record, self._session.look(f"/v1/questions/{part(id)}/record"))

    def adjustment(self, id: str) -> api.Adjustment:
        """Says whether a claim can be ruled on, and for what time a ruled loss counts."""
        return cast(api.Adjustment, self._session.look(f"/v1/questions/{part(id)}/adjustment"))

    def questions(self, **filters: Unpack[Filter]) -> Iterator[api.Question]:
        """Lists open questions and then ended ones, each newest first."""
        return self._session.items("/v1/questions", "questions", filters, partial(witnessed_page, self._session, filters))

    def claims(self, contract: str) -> Iterator[api.Question]:
        """Lists a contract's questions by position, and then those that have none."""
        read_page = partial(witnessed_page, self._session, {"contract": contract})
        return self._session.items(f"/v1/contracts/{part(contract)}/questions", "questions", {}, read_page)

    def totals(self, **filters: Unpack[Filter]) -> api.Totals:
        """Counts the questions that a filter picks, and adds up what they paid."""
        total: Counter[str] = Counter()
        tokens: Counter[str] = Counter()
        currencies: dict[str, Counter[str]] = {}
        for page in self._session.pages("/v1/questions/totals", filters):
            total.update({name: n for name, n in page.items() if isinstance(n, int)})
            tokens.update(page["tokens"])
            for code, sums in page.get("currencies", {}).items():
                currencies.setdefault(code, Counter()).update(sums)
        apart = {"currencies": {code: dict(sums) for code, sums in currencies.items()}} if currencies else {}
        return cast(api.Totals, {**total, "tokens": dict(tokens), **apart})
