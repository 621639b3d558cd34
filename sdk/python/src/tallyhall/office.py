"""Applications, keys, webhooks and the network. What this reads is one node's word, but for the account and its keys."""

from base64 import b64encode
from collections.abc import Iterator, Sequence
from datetime import datetime
from typing import Literal, cast, get_args
from uuid import uuid4

from . import openapi as api
from .models import Receipt
from .nodes import Call, in_full
from .session import Session, part, query
from .signing import Kind, compact, generate_key

Scope = Literal["read", "ask", "appeal", "manage"]
LIMITS = ("template", "prefix")


class Office:
    _session: Session

    def enrol(self, name: str, public_key: str, *, allowance: int, admin: bool = False) -> Receipt:
        """Lets another application sign requests, and lose so many appeals an hour. Only an admin may."""
        # `admin` lets it enrol others. It is off since a thief of its key could too: give it only to whoever
        # runs enrolment. Not measured; see journal/membership.md.
        application = {"name": name, "key": _base64(public_key), "allowance": allowance}
        body = compact(application | {"admin": True} if admin else application)
        return self._session.acknowledge(self._session.request(Kind.ENROL, body=body), "/v1/applications", body)

    def applications(self) -> Iterator[api.Application]:
        """Lists all of them for an admin, and for anyone else only itself."""
        return self._session.items("/v1/applications", "applications", {})

    def account(self) -> api.Account:
        """Says whose credentials these are, and what they may do."""
        return cast(api.Account, self._session.agreed("/v1/account"))

    def keys(self) -> list[api.Key]:
        return list(self._session.agreed("/v1/keys")["keys"] or ())

    def add_key(
        self,
        public_key: str,
        scopes: Sequence[Scope],
        *,
        name: str = "",
        expires_at: datetime | None = None,
        limit: api.Limit | None = None,
    ) -> Receipt:
        """Lets another key sign too. It can have no more scopes, and no longer a life, than the client's own."""
        named: dict[str, object] = {"name": name} if name else {}
        signed = named | {"public": _base64(public_key), "scopes": [s for s in get_args(Scope) if s in scopes]}
        sent = named | {"public_key": public_key, "scopes": list(scopes)}
        if expires_at is not None:
            sent["expires_at"] = whole = expires_at.replace(microsecond=0)
            signed["expires"] = 1000 * int(whole.timestamp())
            if not signed["expires"]:  # On the log, 0 is never.
                raise ValueError("expires_at has passed")
        if limit is not None:
            if limit.keys() - LIMITS:  # No node looks at what is not signed.
                raise ValueError("a limit has a template, a prefix or both")
            signed["limit"] = sent["limit"] = {part: limit.get(part) for part in LIMITS if limit.get(part)}
        request = self._session.request(Kind.ADD_KEY, uuid4().hex, body=compact(signed))
        return self._session.acknowledge(request, "/v1/keys", compact(sent))

    def create_token(
        self, name: str, scopes: Sequence[Scope], *, expires_at: datetime | None = None, limit: api.Limit | None = None
    ) -> tuple[str, str]:
        """Returns a new token, and the public key by which to revoke it. No node learns its secret."""
        secret, public_key = generate_key()
        self.add_key(public_key, scopes, name=name, expires_at=expires_at, limit=limit)
        return f"th_{secret}_{self._session.author.app}", public_key

    def revoke_key(self, public_key: str) -> Receipt:
        """Ends a key or a token."""
        request = self._session.request(Kind.REVOKE_KEY, uuid4().hex, public_key)
        return self._session.acknowledge(request, f"/v1/keys/{part(public_key)}", method="DELETE")

    def set_keepers(self, keepers: Sequence[int]) -> Receipt:
        """Names the validators that keep the statements made on the application's contracts."""
        request = self._session.request(Kind.CONFIGURE, uuid4().hex, body=compact({"keepers": list(keepers)}))
        return self._session.acknowledge(request, "/v1/account/keepers", request.body)

    def spending(self) -> api.Spending:
        """Returns the tokens that validators have spent for the application, and its cap."""
        return cast(api.Spending, self._session.look("/v1/account/spending"))

    def set_cap(self, *, daily: int = 0, monthly: int = 0, pause_watches: bool = False) -> Receipt:
        """Replaces the cap, in tokens; 0 is no limit. At the cap, new questions are refused with the code `cap_reached`."""
        if not all(isinstance(limit, int) for limit in (daily, monthly)):  # An unset variable must not remove the cap.
            raise TypeError("a cap is a whole number")
        # `pause_watches` makes the cap hold for watches too. It is off since a missed incident falls on the holder:
        # turn it on if the budget matters more. Not measured; see journal/counting-tokens.md.
        cap = {"daily": daily, "monthly": monthly, "pause_watches": pause_watches}
        request = self._session.request(Kind.SET_CAP, uuid4().hex, body=compact({k: v for k, v in cap.items() if v}))
        return self._session.acknowledge(request, "/v1/account/cap", request.body)

    # A webhook lives at one node, which is named by its URL.

    def set_webhook(self, node: str, hook: api.Webhook) -> api.WebhookStatus:
        return cast(api.WebhookStatus, self._session.change_at(node, "POST", "/v1/webhooks", compact(hook)))

    def webhook(self, node: str, name: str) -> api.WebhookStatus:
        return cast(api.WebhookStatus, self._session.call_at(node, "GET", f"/v1/webhooks/{part(name)}"))

    def webhooks(self, node: str) -> list[api.WebhookStatus]:
        return list(self._session.call_at(node, "GET", "/v1/webhooks")["webhooks"] or ())

    def replay_webhook(self, node: str, name: str, after: str) -> api.WebhookStatus:
        """Has the node send every event again that follows the one with this id."""
        status = self._session.change_at(node, "POST", f"/v1/webhooks/{part(name)}/replay", compact({"after": after}))
        return cast(api.WebhookStatus, status)

    def remove_webhook(self, node: str, name: str) -> None:
        self._session.change_at(node, "DELETE", f"/v1/webhooks/{part(name)}")

    def status(self) -> api.NodeStatus:
        return cast(api.NodeStatus, self._session.look("/v1/status"))

    def validators(self) -> list[api.Validator]:
        """Lists the validators of the present epoch."""
        return self._session.read("/v1/validators", list)

    def timesheet(self, month: str = "") -> api.Timesheet:
        """What each validator did in a month, such as "2027-01". Over a third of the nodes agree on one that is closed."""

        def word(sheet: api.Timesheet) -> str:
            return in_full(sheet) if sheet.get("closed") else f"open {sheet.get('month')}"

        path = "/v1/validators/timesheet" + query({"month": month})
        return self._session.read(path, lambda reply: cast(api.Timesheet, dict(reply)), word)

    def dissents(self, validator: int, month: str = "") -> api.DissentList:
        """A validator's latest dissents in a month."""
        return cast(api.DissentList, self._session.look("/v1/dissents" + query({"validator": validator, "month": month})))

    def epoch(self, number: int) -> api.Epoch:
        """Returns an epoch that has begun. The present one's number is in the status."""
        return cast(api.Epoch, self._session.look(f"/v1/epochs/{number}"))

    def hand_in(self, document: bytes) -> api.Epoch:
        """Hands in a change that the validators have signed, and returns once it has begun."""
        body = compact({"document": b64encode(document).decode()})
        call = Call("POST", "/v1/epochs", lambda reply, _: cast(api.Epoch, dict(reply)), body=body, word=_begun)
        return self._session.nodes.anywhere(call, self._session.deadline())


def _begun(epoch: api.Epoch) -> str:
    return in_full([epoch.get("number"), epoch.get("first")])


def _base64(hexadecimal: str) -> str:
    return b64encode(bytes.fromhex(hexadecimal)).decode()
