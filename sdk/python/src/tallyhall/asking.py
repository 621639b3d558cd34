"""Puts questions on the log, one by one or in batches."""

import re
import time
from collections.abc import Sequence
from dataclasses import asdict
from typing import Any

from . import openapi as api
from .errors import BadProofError, GaveUpError, RefusedError
from .lots import each_lot
from .models import Acknowledged, Row
from .nodes import KEPT, Call, Count, Rests, Witnesses, backoff, in_full, well_typed
from .session import Session, packs, part
from .signing import Kind, Signature, compact, question_id, text_hash
from .status import Beside, beside, submit

MAX_BATCH = 500
MAX_BATCH_BYTES = (1 << 20) - (34 << 10)  # The rest is for the bundle.
BATCHES_AT_ONCE = 8

Outcome = Beside | RefusedError
RowResult = Acknowledged | RefusedError | ValueError | TypeError


def first_salt(refusal: RefusedError) -> str:
    """Returns the salt with which a refused text was first sent, or else raises the refusal.

    A salt follows from the signer's key, so that was another if the application has changed its key since.
    """
    if not refusal.problem.get("salt"):
        raise refusal
    return refusal.problem["salt"]


class Submission:
    """A row's request, and the body that carries it. A statement among the arguments is taken out."""

    def __init__(self, session: Session, row: Row, salt: str = "") -> None:
        if not isinstance(row.contract, str) or not isinstance(row.key, str):
            raise TypeError("a contract and a key are strings")
        args = dict(row.args)
        lifted = args.pop("statement", "")
        self.session, self.row, self.words = session, row, row.statement or lifted
        if not isinstance(self.words, str) or isinstance(row.links, str):
            raise TypeError("a statement is a string, and links are a list")
        self.sent: dict[str, object] = {"args": args}
        if row.metadata is not None:
            self.sent["metadata"] = row.metadata
        if row.links:
            self.sent["links"] = list(row.links)
        if self.words:
            salt = salt or session.author.salt(Kind.ASK, row.key, row.contract)
            self.sent |= {"statement": self.words, "salt": salt}
        self.request = session.request(
            Kind.ASK,
            row.key,
            row.contract,
            compact(args),
            metadata="" if row.metadata is None else compact(row.metadata),
            links=row.links,
            text_hash=text_hash(self.words, salt),
        )
        self.id = question_id(self.request.app, row.key)

    def send(self) -> Acknowledged:
        path = f"/v1/contracts/{part(self.row.contract)}/questions"
        return submit(self.session, self.request, path, compact(self.sent), self.believe)

    def send_as_before(self, refusal: RefusedError) -> Acknowledged:
        return Submission(self.session, self.row, first_salt(refusal)).send()

    def believe(self, reported: api.Question) -> Acknowledged:
        question = self.session.verifier.question(reported)
        if (question.id, question.request, question.contract) != (self.id, self.request.digest.hex(), self.row.contract):
            raise BadProofError("the reply is about another request")
        return Acknowledged(question, self.session.receipt(reported, self.request))


class _BatchRow:
    """A submission as a batch carries it, with what nodes have said of it."""

    def __init__(self, index: int, submission: Submission) -> None:
        self.index, self.submission = index, submission
        self.witnesses = Witnesses(len(submission.session.nodes.urls))
        self.text = compact({"contract": submission.row.contract, "key": submission.row.key, **submission.sent})
        self.digest, self.signature = submission.request.digest, Signature(0, "")
        if len(self.text.encode()) > MAX_BATCH_BYTES // 2:
            raise ValueError("the row is too large")

    def weigh(self, outcome: Outcome, node: str) -> Count:
        """Counts one node's reply, as if the row was sent alone."""
        if isinstance(outcome, Beside):
            return self.witnesses.report(outcome.word, node)
        if outcome.status == 429 or self.witnesses.reports or self.signature.worn:
            return Count(0, 1)
        return self.witnesses.refusal(outcome, node)

    def end_with(self, outcome: Outcome) -> RowResult:
        try:
            return outcome.taken if isinstance(outcome, Beside) else self.submission.send_as_before(outcome)
        except RefusedError as error:
            return error


class BatchRows:
    """As many rows as fit in one request, which come one by one."""

    def __init__(self, session: Session) -> None:
        self._session, self._size = session, 0
        self._rows: list[_BatchRow] = []

    def add(self, submission: Submission) -> int | None:
        """Returns the row's index, unless it does not fit."""
        try:
            row = _BatchRow(len(self._rows), submission)
        except ValueError:
            return None
        size = self._size + len(row.text.encode()) + 1
        if row.index == MAX_BATCH or size > MAX_BATCH_BYTES:
            return None
        self._size = size
        self._rows.append(row)
        return row.index

    def try_once(self) -> dict[int, Acknowledged]:
        """Returns the rows that one node's receipts settle, by their indexes. A lone row is not sent."""
        session, rows = self._session, self._rows
        if len(rows) < 2:
            return {}
        try:
            said = _send_batch(session, rows, _sign(session, rows), None, session.deadline())
        except RefusedError:  # Each row will meet it by itself.
            return {}
        return {row.index: got.taken for row, got, node in said if isinstance(got, Beside) and row.weigh(got, node).enough}


def statements(session: Session, id: str) -> list[api.Statement]:
    def believe(reply: Any) -> list[api.Statement]:
        texts: list[api.Statement] = reply["statements"] or []
        if any(s.get("text") and text_hash(s["text"], s["salt"]) != s["hash"] for s in texts):
            raise BadProofError("a text does not have its hash")
        return texts

    return session.read(f"/v1/questions/{part(id)}/statements", believe, in_full)


def ask_all(session: Session, rows: Sequence[Row]) -> list[RowResult]:
    if not session.signer:  # That is no fault of any row.
        raise ValueError("this needs an application's key or a token")
    results: dict[int, RowResult] = {}
    sound: list[_BatchRow] = []
    for i, row in enumerate(rows):
        try:
            sound.append(_BatchRow(i, Submission(session, row)))
        except (ValueError, TypeError) as error:
            results[i] = error

    def send(batch: range) -> None:
        left = [sound[n] for n in batch]
        rests, bundle = Rests(session.nodes.urls), ""
        vain, deadline = 0, session.deadline()
        while left:
            if left[0].signature.worn:
                bundle = _sign(session, left)
            vain += 1
            for row, outcome, node in _send_batch(session, left, bundle, rests, deadline):
                rests.note(node, outcome)
                count = row.weigh(outcome, node)
                if count.given:
                    vain, deadline = 0, session.deadline()
                if count.enough and row.index not in results:
                    results[row.index] = row.end_with(outcome)
            again = [row for row in left if row.index not in results]
            if time.monotonic() > deadline:
                raise GaveUpError(f"time ran out with {len(again)} rows of a batch not taken")
            left = again
            time.sleep(backoff(2 * vain))

    each_lot(packs([row.text for row in sound], MAX_BATCH, MAX_BATCH_BYTES), BATCHES_AT_ONCE, send)
    return [results[i] for i in range(len(rows))]


def _sign(session: Session, rows: list[_BatchRow]) -> str:
    """Signs the rows together, and returns the bundle as it is sent."""
    digests = [row.digest for row in rows]
    signature = session.author.sign_bundle(digests)
    for row in rows:
        row.signature = signature
        row.witnesses.forget_refusals()
    return compact({"requests": [digest.hex() for digest in digests], **asdict(signature)})


def _send_batch(
    session: Session, rows: list[_BatchRow], bundle: str, rests: Rests | None, deadline: float
) -> list[tuple[_BatchRow, Outcome, str]]:
    """Returns what nodes said of the rows, checked. Rows that need many witnesses go by themselves, to many nodes at once.

    It waits for busy nodes only if it is given their rests.
    """
    widely = [row for row in rows if row.witnesses.needs_many]
    sent = widely or rows
    said: list[tuple[_BatchRow, Outcome, str]] = []

    def read(row: _BatchRow, result: Any) -> Outcome:
        if result.get("question"):
            return beside(session, row.submission.believe(result["question"]), row.submission.request, row.signature.until)
        # The detail counts the rows of one request, not the caller's.
        detail = re.sub(r"^row \d+: ", "", result["problem"].get("detail", ""))
        return RefusedError(well_typed(result["problem"] | {"detail": detail, "status": int(result["problem"]["status"])}))

    def believe(reply: Any, node: str) -> bool:
        said.extend([(row, read(row, result), node) for row, result in zip(sent, reply["results"], strict=True)])
        return True

    body = f'{{"bundle":{bundle},"questions":[{",".join(row.text for row in sent)}]}}'
    word = "answered" if widely else None
    if widely and all(KEPT in row.witnesses.reports for row in widely):
        word = KEPT
    patient = rests is not None
    call = Call("POST", "/v1/questions", believe, session.author.headers, body, patient=patient, word=lambda _: word, rests=rests)
    session.nodes.anywhere(call, deadline)
    return said.copy()
