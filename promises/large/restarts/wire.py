"""What the documents say of the wire: hashes, keys, times and CBOR. Then the record, and an HTTP client."""
import asyncio
import datetime
import functools
import gzip
import hashlib
import json
import time

_OFFSET = time.time() - time.monotonic()
HOST = "127.0.0.77"  # a loopback address that other programs' tests are unlikely to use
ENDED = ("final", "undetermined")
RANK = {"pending": 1, "accepted": 2, "final": 3, "undetermined": 3}


def now():
    """Unix time that never steps."""
    return round(time.monotonic() + _OFFSET, 6)


def iso(t):
    return datetime.datetime.fromtimestamp(int(t), datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")


@functools.lru_cache(1 << 16)
def unix(text):
    whole, _, fraction = text.rstrip("Z").partition(".")
    return datetime.datetime.fromisoformat(whole + "+00:00").timestamp() + float("0." + (fraction or "0"))


def compact(value):
    return json.dumps(value, separators=(",", ":"))


def H(purpose, *parts):
    h = hashlib.sha256()
    for part in ("tallyhall/" + purpose, *parts):
        part = part.encode() if isinstance(part, str) else part
        h.update(len(part).to_bytes(4, "big") + part)
    return h.digest()


def question_id(app, key):
    return H("question", app, key)[:16].hex()


def request_digest(seed, kind, app, key, subject, body, metadata="", links=(), text=""):
    more: tuple[str | bytes, ...]
    kind, more = bytes([kind]), ()
    if metadata or links or text:
        hashed = H("text", H("salt", bytes.fromhex(seed), kind, key, subject)[:16], text) if text else b""
        more = (metadata, " ".join(links), hashed)
    return H("request", kind, app, key, subject, body, *more).hex()


def times_base(scalar):
    """A multiple of Ed25519's base point, encoded."""
    p = 2 ** 255 - 19
    d = -121665 * pow(121666, -1, p)

    def add(a, b):
        k = d * a[0] * b[0] * a[1] * b[1] % p
        return (a[0] * b[1] + b[0] * a[1]) * pow(1 + k, -1, p) % p, (a[1] * b[1] + a[0] * b[0]) * pow(1 - k, -1, p) % p

    y = 4 * pow(5, -1, p) % p
    square = (y * y - 1) * pow(d * y * y + 1, -1, p) % p
    x = pow(square, (p + 3) // 8, p)
    if x * x % p != square:
        x = x * pow(2, (p - 1) // 4, p) % p
    base, point = (p - x if x & 1 else x, y), (0, 1)
    while scalar:
        if scalar & 1:
            point = add(point, base)
        base, scalar = add(base, base), scalar >> 1
    return (point[1] | (point[0] & 1) << 255).to_bytes(32, "little")


def expand(seed):
    """A seed's secret scalar, and the prefix from which its signatures' nonces come."""
    hashed = hashlib.sha512(bytes.fromhex(seed)).digest()
    return int.from_bytes(hashed[:32], "little") & (1 << 254) - 8 | 1 << 254, hashed[32:]


@functools.lru_cache(None)
def public_key(seed):
    """The Ed25519 public key of a seed, both in hexadecimal."""
    return times_base(expand(seed)[0]).hex()


def sign(seed: str, message: bytes) -> str:
    """An Ed25519 signature, in hexadecimal."""
    order = 2 ** 252 + 27742317777372353535851937790883648493

    def number(data):
        return int.from_bytes(hashlib.sha512(data + message).digest(), "little") % order
    scalar, prefix = expand(seed)
    point = times_base(nonce := number(prefix))
    signature = point + ((nonce + number(point + bytes.fromhex(public_key(seed))) * scalar) % order).to_bytes(32, "little")
    return signature.hex()


def signed_headers(seed, app, network, digest, until):
    """The headers of a signed write, which expires at a Unix time."""
    until = int(until * 1000)
    message = H("request signature", bytes.fromhex(network), bytes.fromhex(digest), until.to_bytes(8, "big"))
    return {"Tallyhall-App": app, "Tallyhall-Key": public_key(seed), "Tallyhall-Until": until, "Tallyhall-Signature": sign(seed, message)}


def bundle_root(digests: list[str]) -> bytes:
    half = len(digests) // 2
    return H("bundle", bundle_root(digests[:half]), bundle_root(digests[half:])) if half else bytes.fromhex(digests[0])


def signed_bundle(seed: str, network: str, digests: list[str], until: float) -> dict:
    """One signature for some requests, which expires at a Unix time."""
    millis = int(until * 1000)
    message = H("bundle signature", bytes.fromhex(network), bundle_root(digests), millis.to_bytes(8, "big"))
    return {"requests": digests, "until": millis, "signature": sign(seed, message)}


def cbor(data, at=0):
    """Returns the value at an offset, and the offset after it."""
    major, n = data[at] >> 5, data[at] & 31
    at += 1
    if major == 7:
        return {20: False, 21: True, 22: None}[n], at
    if n >= 24:
        size = 1 << n - 24
        n, at = int.from_bytes(data[at:at + size], "big"), at + size
    if major < 2:
        return -1 - n if major else n, at
    if major < 4:
        return data[at:at + n] if major == 2 else data[at:at + n].decode(), at + n
    items = []
    for _ in range(n * (major - 3)):
        item, at = cbor(data, at)
        items.append(item)
    return items if major == 4 else dict(zip(items[::2], items[1::2])), at


class Record:
    """One line of JSON for each thing that happened. A question is written once for each form in which it is seen,
    as a line {"op": "body"}, and other lines give that line's number as "q"."""

    def __init__(self, path):
        self.file, self.bodies = open(path, "w"), {}

    def note(self, op, **fields):
        if fields.get("q") is not None:
            text = json.dumps(fields["q"], separators=(",", ":"), sort_keys=True)
            key = hashlib.blake2b(text.encode(), digest_size=12).digest()
            if key not in self.bodies:
                self.bodies[key] = len(self.bodies)
                self.file.write('{"op":"body","n":%d,"body":%s}\n' % (self.bodies[key], text))
            fields["q"] = self.bodies[key]
        self.file.write(compact({"op": op, **{k: v for k, v in fields.items() if v is not None}}) + "\n")

    @staticmethod
    def load(path):
        bodies, lines = [], []
        with (gzip.open if path.endswith(".gz") else open)(path, "rt") as file:
            for number, text in enumerate(file, 1):
                line = json.loads(text)
                if line["op"] == "body":
                    bodies.append(line["body"])
                    continue
                if "q" in line:
                    line["q"] = bodies[line["q"]]
                line["line"] = number
                lines.append(line)
        return lines


class Reply:
    """Code 0 means that no reply came. It was sent at s, and the reply was whole at r."""

    def __init__(self, node, s, code=0, raw=b""):
        self.node, self.s, self.r, self.code, self.raw = node, s, now(), code, raw
        try:
            self.body = json.loads(raw)
        except ValueError:
            self.body = {}
        self.ok, self.doubt = code in (200, 202), code in (0, 429, 503)

    def facts(self):
        facts = {"node": self.node, "s": self.s, "r": self.r, "code": self.code}
        if self.code >= 400:
            facts.update(problem=self.body.get("code"), titled=self.body.get("status", 0) if self.body.get("title") else 0)
            if self.code != 503:
                facts["detail"] = self.body.get("detail")
        return facts


class Http:
    def __init__(self, port_of):
        self.port_of, self.idle = port_of, {}

    async def call(self, node, method, path, token=None, body=None, key=None, timeout=10, headers=None):
        data = b"" if body is None else body if isinstance(body, bytes) else compact(body).encode()
        head = f"{method} {path} HTTP/1.1\r\nHost: {HOST}\r\nContent-Type: application/json\r\nContent-Length: {len(data)}\r\n"
        head += (f"Authorization: Bearer {token}\r\n" if token else "") + (f"Idempotency-Key: {key}\r\n" if key else "")
        head += "".join(f"{name}: {value}\r\n" for name, value in (headers or {}).items())
        s = now()
        try:
            return Reply(node, s, *await asyncio.wait_for(self.exchange(node, head.encode() + b"\r\n" + data), timeout))
        except (OSError, EOFError, ValueError, IndexError, asyncio.TimeoutError):
            return Reply(node, s)

    async def exchange(self, node, request):
        idle = self.idle.setdefault(node, [])
        while idle and (idle[-1][0].at_eof() or idle[-1][1].is_closing()):
            idle.pop()[1].close()
        reader, writer = idle.pop() if idle else await asyncio.open_connection(HOST, self.port_of(node), limit=1 << 22)
        try:
            writer.write(request)
            first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode("latin-1").lower().split("\r\n")
            headers = dict(line.split(": ", 1) for line in lines if ": " in line)
            if headers.get("transfer-encoding") == "chunked":
                chunks = []
                while size := int(await reader.readline(), 16):
                    chunks.append((await reader.readexactly(size + 2))[:-2])
                await reader.readline()
                raw = b"".join(chunks)
            else:
                raw = await reader.readexactly(int(headers.get("content-length", 0)))
        except BaseException:
            writer.close()
            raise
        if headers.get("connection") == "close" or len(idle) > 100:
            writer.close()
        else:
            idle.append((reader, writer))
        return int(first.split(" ")[1]), raw
