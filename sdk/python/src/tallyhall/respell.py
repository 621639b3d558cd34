"""Makes an old claim's args and metadata fit to send again. Rules 5 took JSON that is now refused."""

from typing import Any

_MAX_DEPTH = 64
_TOO_LARGE = 1e308


def respelled(value: Any) -> Any:
    """Replaces each half of a surrogate pair by U+FFFD, as the validators read it."""
    if isinstance(value, str):
        return value.encode("utf-16", "surrogatepass").decode("utf-16", "replace")
    if isinstance(value, dict):
        return {respelled(name): respelled(member) for name, member in value.items()}
    return [respelled(item) for item in value] if isinstance(value, list) else value


def is_in_bounds(value: Any, depth: int = 1) -> bool:
    """False if a number is too large to be sent, or lists and objects nest too deep."""
    if isinstance(value, dict | list):
        items = value.values() if isinstance(value, dict) else value
        return depth <= _MAX_DEPTH and all(is_in_bounds(item, depth + 1) for item in items)
    return not isinstance(value, int | float) or abs(value) < _TOO_LARGE
