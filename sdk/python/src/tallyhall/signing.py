"""What is hashed and signed. docs/reference/signing.md defines each of these."""

import hashlib
import json
import re
import secrets
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from datetime import datetime
from enum import IntEnum
from functools import cached_property

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

MAX_TEXT = 2048  # characters


class Kind(IntEnum):
    ASK = 1
    APPEAL = 2
    PUBLISH = 3
    CREATE = 4
    ENROL = 5
    ADD_KEY = 6
    REVOKE_KEY = 7
    CONFIGURE = 8
    ERASE = 9
    AMEND = 11
    RENEW = 12
    CANCEL = 13
    WATCH = 14
    ASK_ALL = 15
    SET_CAP = 16
    MOVE = 18
    CHANGE_ALL = 19
    RETIRE = 20


@dataclass(frozen=True)
class Request:
    """What an application signs."""

    kind: Kind
    app: str
    key: str = ""
    subject: str = ""
    body: str = ""
    metadata: str = ""
    links: Sequence[str] = ()
    text_hash: str = ""
    overturns: int = 0
    """Names the answer that an appeal is against. It is signed, but is no part of the digest."""

    @cached_property
    def digest(self) -> bytes:
        parts: list[str | bytes] = [bytes([self.kind]), self.app, self.key, self.subject, self.body]
        if self.metadata or self.links or self.text_hash:
            parts += [self.metadata, " ".join(self.links), bytes.fromhex(self.text_hash)]
        return hash_of("request", *parts)


PAST_DATE = 10
SIGNATURE_LIFE = 300
SIGNATURE_USE = 120
"""How long a signature is sent, before a new one is made. The rest of its life allows for a slow clock.

Refusals are then counted afresh, since each holds only for the signature that it was given to, and for older ones.
"""


@dataclass(frozen=True)
class Signature:
    """A write's signature, and when it expires, in Unix milliseconds."""

    until: int
    signature: str

    @property
    def worn(self) -> bool:
        return self.until / 1000 - time.time() < SIGNATURE_LIFE - SIGNATURE_USE


def hash_of(purpose: str, *parts: str | bytes) -> bytes:
    total = hashlib.sha256()
    for part in (f"tallyhall/{purpose}", *parts):
        data = part.encode() if isinstance(part, str) else part
        total.update(len(data).to_bytes(4) + data)
    return total.digest()


def _root(digests: Sequence[bytes]) -> bytes:
    half = len(digests) // 2
    return hash_of("bundle", _root(digests[:half]), _root(digests[half:])) if half else digests[0]


def expiry_past(date: int) -> int:
    """Returns an expiry that outlasts a date of the log too. One that is ahead hardly moves."""
    return max(_expiry(None), date + 1000 * PAST_DATE)


def _expiry(until: int | None) -> int:
    return int((time.time() + SIGNATURE_LIFE) * 1000) if until is None else until


def timestamp(moment: datetime) -> str:
    if moment.utcoffset() is None:
        raise ValueError(f"{moment} needs a time zone")
    return moment.isoformat()


def _plain(value: object) -> object:
    if isinstance(value, datetime):
        return timestamp(value)
    if isinstance(value, Mapping):
        return dict(value)
    raise TypeError(f"a {type(value).__name__} cannot be sent as JSON")


_encode = json.JSONEncoder(separators=(",", ":"), ensure_ascii=False, allow_nan=False, default=_plain).encode


def compact(value: object) -> str:
    """Writes JSON as it is both signed and sent."""
    try:
        return _encode(value)
    except RecursionError:
        raise ValueError("it is nested too deep to be sent as JSON") from None


def text_hash(words: str, salt: str) -> str:
    """Words that are too long get a hash that no request may have, or the log could take what a node has refused."""
    if len(words) > MAX_TEXT:
        return "00"
    return hash_of("text", bytes.fromhex(salt), words).hex() if words else ""


def template_digest(source: str) -> str:
    """What a receipt for a template binds."""
    return hash_of("template", source).hex()


def terms_digest(source: str, params: Mapping[str, object]) -> str:
    """What a result's `terms` are, on a contract that was made from this source with these parameters."""
    return hash_of("terms", hash_of("template", source), compact(params)).hex()


def pin(address: str, document: bytes) -> str:
    """Returns the source of a one-off question, such that validators take only these very bytes from its address."""
    return f"{address}#sha256={hashlib.sha256(document).hexdigest()}"


def question_id(app: str, key: str) -> str:
    """The id of the question that app asks under key. It is known before any node replies."""
    return hash_of("question", app, key)[:16].hex()


def generate_key() -> tuple[str, str]:
    """Returns a new key to keep, and its public half for an admin to enrol."""
    seed = secrets.token_bytes(32)
    return seed.hex(), Ed25519PrivateKey.from_private_bytes(seed).public_key().public_bytes_raw().hex()


def generate_holder() -> tuple[str, str]:
    """Returns a token for a policy's holder, and the public key to give as the policy's `holder`."""
    key, public_key = generate_key()
    return f"th_{key}", public_key


class Signer:
    """Signs for one application on one network. Without an application, it signs as the holder of the key."""

    def __init__(self, network: str, key: str, app: str | None = None) -> None:
        if not re.fullmatch("[0-9a-fA-F]{64}", key.strip()):
            raise ValueError("an application's key is 64 hexadecimal digits")
        self._network = bytes.fromhex(network)
        self._seed = bytes.fromhex(key)
        self._key = Ed25519PrivateKey.from_private_bytes(self._seed)
        self.public_key = self._key.public_key().public_bytes_raw().hex()
        self.app = app or f"holder:{self.public_key}"

    @classmethod
    def of_token(cls, network: str, token: str) -> "Signer":
        """A token is a key, so it signs here and is never sent."""
        parts = re.fullmatch("th_([0-9a-f]{64})(?:_(.+))?", token.strip())
        if not parts:
            raise ValueError("that is not a token; `tallyhall token create` makes one")
        return cls(network, parts[1], parts[2])

    def salt(self, kind: Kind, key: str, subject: str) -> str:
        """The salt follows from the key, so the same words sent again make the same request."""
        return hash_of("salt", self._seed, bytes([kind]), key, subject)[:16].hex()

    def sign(self, request: Request, until: int | None = None) -> Signature:
        until = _expiry(until)
        numbers = [until, request.overturns] if request.overturns else [until]
        return Signature(until, self._sign("request signature", request.digest, *(n.to_bytes(8) for n in numbers)))

    def sign_bundle(self, digests: Sequence[bytes], until: int | None = None) -> Signature:
        """One signature for many asks."""
        until = _expiry(until)
        return Signature(until, self._sign("bundle signature", _root(digests), until.to_bytes(8)))

    def headers(self) -> dict[str, str]:
        """The headers that every signed request has."""
        return {"Tallyhall-App": self.app, "Tallyhall-Key": self.public_key}

    def call(self, method: str, target: str, body: str = "", unix: int | None = None) -> dict[str, str]:
        """The headers of a read, or of a call about a webhook. The target is the path from /v1 on, with its query."""
        unix = int(time.time()) if unix is None else unix
        signature = self._sign("call", self.app, method, target, unix.to_bytes(8), body)
        return self.headers() | {"Tallyhall-Time": str(unix), "Tallyhall-Signature": signature}

    def _sign(self, purpose: str, *parts: str | bytes) -> str:
        return self._key.sign(hash_of(purpose, self._network, *parts)).hex()
