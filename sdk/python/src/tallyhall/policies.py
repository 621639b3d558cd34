"""Templates, and the life of a policy. What this reads is one node's word."""

import json
import re
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Any, cast
from uuid import uuid4

from . import openapi as api
from .errors import BadProofError, Load, RefusedError, TallyhallError
from .lots import each_lot
from .models import Receipt
from .nodes import Call, in_full
from .session import Session, packs, part
from .signing import Kind, compact, template_digest

MAX_POLICIES_BYTES = 256 << 10
REQUESTS_AT_ONCE = 4
LOTS_AT_ONCE = 32  # of policies, each of which waits some blocks for its receipt


class Policies:
    _session: Session

    def publish(self, source: str) -> api.Template:
        """Publishes a template, given as YAML. The name that it returns is proved."""
        request = self._session.request(Kind.PUBLISH, body=source)

        def believe(reply: api.Template, receipt: Receipt) -> api.Template:
            if (receipt.template, receipt.terms) != (reply["name"], template_digest(source)):
                raise BadProofError("the reply is about another template")
            reply["source"] = source
            return reply

        return self._session.take(request, "/v1/templates", compact({"source": source}), believe)

    def template(self, name: str) -> api.Template:
        return cast(api.Template, self._session.look(f"/v1/templates/{part(name)}"))

    def templates(self) -> Iterator[api.TemplateSummary]:
        return self._session.items("/v1/templates", "templates", {})

    def create(self, template: str, policies: Iterable[api.Policy]) -> None:
        """Makes any number of contracts. It checks them all first, and makes none if any is bad.

        An error's `load` says what was made, and it is safe to send them all again.
        `create_each` leaves out the bad ones instead.
        """
        book, load = list(policies), Load()
        texts = [compact(policy) for policy in book]

        def create(rows: range) -> None:
            ids = [book[i].get("id", "") for i in rows]
            try:
                self._create(template, texts, rows)
                load.made += ids
            except TallyhallError as error:
                if not (isinstance(error, RefusedError) and error.for_good):
                    load.in_doubt += ids
                if isinstance(error, RefusedError):
                    raise _placed(error.problem, rows) from None
                raise

        try:
            load.refused = self.check_policies(template, book) if len(book) > 1 else {}
            if load.refused:
                raise next(iter(load.refused.values()))
            _each_request(texts, create)
        except TallyhallError as error:
            error.load = load if len(book) > 1 else None
            raise

    def check_policies(self, template: str, policies: Iterable[api.Policy]) -> dict[int, RefusedError]:
        """Returns why each policy would be refused that would be, by its index, as over a third of the nodes report it."""
        book, session = list(policies), self._session
        texts, path = [compact(policy) for policy in book], f"/v1/templates/{part(template)}/checks"
        author, refused = session.author, _clashes(book, texts)

        def check(rows: range) -> None:
            body = f'{{"contracts":[{",".join(texts[i] for i in rows)}]}}'
            call: Call[list[api.RefusedPolicy]] = Call(
                "POST",
                path,
                lambda reply, _: list(reply["refused"]),
                lambda: author.call("POST", path, body),
                body,
                patient=True,
                word=in_full,
            )
            for found in session.nodes.anywhere(call, session.deadline()):
                refused[rows[found["index"]]] = _placed(found["problem"], rows)

        _each_request(texts, check)
        return dict(sorted(refused.items()))

    def create_each(self, template: str, policies: Iterable[api.Policy]) -> dict[int, RefusedError]:
        """Makes all the contracts that can be made, and returns why each other one was refused, by its index."""
        texts = [compact(policy) for policy in policies]
        refused: dict[int, RefusedError] = {}

        def create(rows: range) -> None:
            left = [rows]
            while left:
                rows = left.pop()
                try:
                    self._create(template, texts, rows)
                except RefusedError as error:
                    if error.status not in (409, 413, 422):
                        raise
                    blame = re.match(r"contracts\[(\d+)\]\.?", error.problem.get("detail", ""))
                    if len(rows) == 1:
                        error.problem["detail"] = error.problem.get("detail", "")[blame.end() if blame else 0 :]
                        refused[rows[0]] = RefusedError(error.problem)
                        continue
                    # The suspect is tried alone, so a node that blames the wrong one loses no policy.
                    i = min(int(blame[1]), len(rows) - 1) if blame else len(rows) // 2
                    left += filter(None, (rows[i + 1 :], rows[i : i + 1], rows[:i]))

        _each_request(texts, create)
        return dict(sorted(refused.items()))

    def _create(self, template: str, texts: list[str], rows: range) -> None:
        body = f"[{','.join(texts[i] for i in rows)}]"
        request = self._session.request(Kind.CREATE, subject=template, body=body)
        self._session.acknowledge(request, f"/v1/templates/{part(template)}/contracts", f'{{"contracts":{body}}}')

    def contract(self, id: str) -> api.Contract:
        return cast(api.Contract, self._session.look(f"/v1/contracts/{part(id)}"))

    def contracts(self, *, template: str = "", owner: str = "", prefix: str = "") -> Iterator[api.Contract]:
        filters = {"template": template, "owner": owner, "prefix": prefix}
        return self._session.items("/v1/contracts", "contracts", filters)

    def amend(self, id: str, key: str, change: api.Amendment) -> Receipt:
        """Changes a policy from now on, and never backward. Like the next two, it happens once for each key."""
        return self._revise(Kind.AMEND, id, key, "amendments", change)

    def renew(self, id: str, key: str, change: api.Renewal) -> Receipt:
        return self._revise(Kind.RENEW, id, key, "renewals", change)

    def cancel(self, id: str, key: str, change: api.Cancellation | None = None) -> Receipt:
        return self._revise(Kind.CANCEL, id, key, "cancellations", change or {})

    def move(self, id: str, key: str, move: api.Move) -> Receipt:
        """Gives a policy another template or other sources. A claimant consents by sending the move that was proposed."""
        return self._revise(Kind.MOVE, id, key, "moves", move)

    def check_change(self, change: api.PolicyChange) -> api.ChangeCheck:
        """The dry run of `change_all`."""
        return _joined(self._check_pages(change))

    def change_all(self, change: api.PolicyChange, *, skip_refused: bool = False) -> api.ChangeCheck:
        """Moves, amends, renews or cancels the policies that a filter picks.

        If any would be refused it changes none, unless told to skip those. After any error, call it again.
        """
        pages = self._check_pages(change)
        found = _joined(pages)
        if found["refused"] and not skip_refused:
            raise RefusedError(found["refused"][0]["problem"])

        def send(ids: list[str]) -> None:
            request = self._session.request(Kind.CHANGE_ALL, uuid4().hex, body=compact({**change, "contracts": ids}))
            self._session.acknowledge(request, "/v1/changes", request.body)

        each_lot(filter(None, (page["changed"] + page["proposed"] for page in pages)), REQUESTS_AT_ONCE, send)
        return found

    def _check_pages(self, change: api.PolicyChange) -> list[api.ChangeCheck]:
        if "contracts" in change or "rows" in change:
            raise ValueError("the filter alone picks the policies, so leave out contracts and rows")
        pages: list[api.ChangeCheck] = [self._dry_run("/v1/changes/checks", compact(change))]
        while cursor := pages[-1].get("next"):
            pages.append(self._dry_run(f"/v1/changes/checks?cursor={part(cursor)}", compact(change)))
        return pages

    def _dry_run(self, path: str, body: str) -> api.ChangeCheck:
        session, author = self._session, self._session.author
        call: Call[api.ChangeCheck] = Call(
            "POST", path, lambda page, _: page | _joined([page]), lambda: author.call("POST", path, body), body, patient=True
        )
        return session.nodes.anywhere(call, session.deadline())

    def retire(self, template: str) -> Receipt:
        """Stops policies being made from a version of a template, or moved to it, for good. Those that have it go on."""
        request = self._session.request(Kind.RETIRE, subject=template)
        return self._session.acknowledge(request, f"/v1/templates/{part(template)}/retirement")

    def policy_history(self, id: str) -> list[api.Revision]:
        """Every revision of a policy, oldest first."""
        return list(self._session.look(f"/v1/contracts/{part(id)}/history", "revisions"))

    def watch(self, id: str, schedule: api.Schedule) -> Receipt:
        """Has the network check a policy on a schedule, and open its claim when it would pay."""
        return self._revise(Kind.WATCH, id, uuid4().hex, "watch", schedule)

    def unwatch(self, id: str) -> Receipt:
        request = self._session.request(Kind.WATCH, uuid4().hex, id, "null")
        return self._session.acknowledge(request, f"/v1/contracts/{part(id)}/watch", method="DELETE")

    def sites(self, id: str) -> list[api.SiteRate]:
        """Returns what the sites of a policy can carry, as one node reports it."""
        return cast(api.SiteList, self._session.look(f"/v1/contracts/{part(id)}/sites"))["sites"]

    def watches(self, *, failing: bool = False) -> Iterator[api.Watch]:
        return self._session.items("/v1/watches", "watches", {"failing": failing})

    def start_sweep(self, id: str, key: str, args: Mapping[str, Any] | None = None) -> Receipt:
        """Asks every policy of the application's that shares this one's template and subject, once for each key."""
        request = self._session.request(Kind.ASK_ALL, key, id, compact(args or {}))
        return self._session.acknowledge(request, f"/v1/contracts/{part(id)}/sweeps", f'{{"args":{request.body}}}')

    def sweep(self, key: str) -> api.Sweep:
        """Returns how far a sweep has got. That it is done takes over a third of the nodes."""
        sweep = self._session.read(f"/v1/sweeps/{part(key)}", dict, lambda sweep: in_full(sweep) if sweep.get("done") else None)
        return cast(api.Sweep, sweep)

    def _revise(self, kind: Kind, id: str, key: str, route: str, change: object) -> Receipt:
        request = self._session.request(kind, key, id, compact(change))
        return self._session.acknowledge(request, f"/v1/contracts/{part(id)}/{route}", request.body)


def _joined(pages: list[api.ChangeCheck]) -> api.ChangeCheck:
    return {
        "changed": [id for page in pages for id in page["changed"]],
        "proposed": [id for page in pages for id in page["proposed"]],
        "unchanged": sum(page["unchanged"] for page in pages),
        "refused": [refused for page in pages for refused in page["refused"]],
    }


def _each_request(texts: list[str], send: Callable[[range], None]) -> None:
    """Sends a book in lots, and halves any of which the nodes say that it is too much for one request."""

    def in_parts(rows: range) -> None:
        try:
            send(rows)
        except RefusedError as error:
            if len(rows) == 1 or error.code != "invalid" or not error.problem.get("detail", "").startswith("contracts: "):
                raise
            in_parts(rows[: len(rows) // 2])
            in_parts(rows[len(rows) // 2 :])

    each_lot(packs(texts, len(texts), MAX_POLICIES_BYTES), LOTS_AT_ONCE, in_parts)


def _clashes(book: list[api.Policy], texts: list[str]) -> dict[int, RefusedError]:
    """Refuses the policies that have the id of another. No node sees them all."""
    first: dict[str, str] = {}
    refused: dict[int, RefusedError] = {}
    for i, policy in enumerate(book):
        name = compact(policy.get("id"))
        if first.setdefault(name, texts[i]) != texts[i]:
            detail = f"contracts[{i}].id: an earlier one is named {name} too; choose a new id"
            refused[i] = RefusedError({"status": 409, "title": "Conflict", "code": "conflict", "detail": detail})
    return refused


def _placed(problem: api.Problem, rows: range) -> RefusedError:
    """Has a refusal count the caller's policies, and not the request's."""
    text = re.sub(r'(?<=:"contracts\[)\d+', lambda index: str(rows.start + int(index[0])), compact(problem))
    return RefusedError(json.loads(text))
