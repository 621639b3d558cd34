"""Reads JSON that holds an application's own, which earlier rules let it write in ways that are now refused."""

import json
import re
from typing import Any

AMBIGUOUS = "@ambiguous"

# No value that counts is deeper, or has more digits. Python's parser fails on a member that does, though a later one replaces it.
MAX_DEPTH, MAX_DIGITS = 600, 1024

TOKEN = re.compile(r'"(?:[^"\\]|\\.)*+"?|[\[\]{}]|[-+.\deE]+', re.DOTALL)


def parse(text: str | bytes) -> Any:
    """Is `json.loads`, except that one claim cannot make a whole page unreadable."""
    text = text if isinstance(text, str) else text.decode()
    try:
        return json.loads(text)
    except json.JSONDecodeError:
        raise
    except (ValueError, RecursionError):
        return json.loads(_within_bounds(text))


def _within_bounds(text: str) -> str:
    """Puts null in place of each value that is too deep or too long."""
    kept, rest, depth = [], 0, 0  # The text from rest on is not yet dealt with.
    for match in TOKEN.finditer(text):
        token = match[0]
        opens, closes = token in ("[", "{"), token in ("]", "}")
        is_long = len(token) > MAX_DIGITS and token.lstrip("-").isdigit()
        if (opens and depth == MAX_DEPTH) or (is_long and depth <= MAX_DEPTH):
            kept.append(text[rest : match.start()] + "null")
        if is_long or depth + opens > MAX_DEPTH:
            rest = match.end()
        depth += opens - closes
    return "".join(kept) + text[rest:]


def sealed_args(contract: str, sealed: bytes | None) -> Any:
    """If a one-off repeats a member, or has one in another case, the validators may have read other terms than these args
    seem to give. They then have only the member `@ambiguous`, which is their text.
    """
    text = (sealed or b"").decode()
    if contract.startswith("@"):
        names = [name for name, _ in json.loads(text, object_pairs_hook=list)]
        if len(set(names)) < len(names) or not all(re.fullmatch("[a-z_]+", name) for name in names):
            return {AMBIGUOUS: text}
    return parse(text.strip() or "{}")
