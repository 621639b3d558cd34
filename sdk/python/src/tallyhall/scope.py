"""Which questions a list or a stream could have."""

from collections.abc import Mapping
from typing import Any

from .session import Session


def in_scope(session: Session, filters: Mapping[str, object], question: Mapping[str, Any]) -> bool:
    """A proof does not show this, since anyone can have the network prove a payout on a public policy of their own."""
    if any(filters.get(name) and str(filters[name]) != question.get(name) for name in ("contract", "app", "key")):
        return False
    if filters.get("owner"):
        return filters["owner"] in ("*", question.get("owner"))
    if not session.signer or filters.get("contract") or filters.get("named"):
        return True
    return session.signer.app in (question.get("owner"), question.get("app"))
