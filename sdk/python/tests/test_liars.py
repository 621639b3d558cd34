"""The client against nodes that lie, stall or fork."""

import gzip
import json
import re
import socket
import ssl
import threading
import time
from base64 import b64decode, b64encode
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from datetime import UTC, datetime
from itertools import count, islice
from pathlib import Path
from typing import Any

import cbor2
import httpx
import pytest
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat
from py_arkworks_bls12381 import G1Point, G2Point, Scalar
from standardwebhooks.webhooks import Webhook
from test_vectors import VECTORS

from tallyhall import BadProofError, ForkError, GaveUpError, RefusedError, Row, Tallyhall, UndeterminedError
from tallyhall.nodes import Call, Nodes
from tallyhall.signing import Kind, Request, hash_of
from tallyhall.stream import _messages
from tallyhall.verifier import SUITE, Verifier

UNDETERMINED, FINAL = (result["question"] for result in VECTORS["results"])
SECRET = Scalar(1234567)
PUBLIC_KEY = bytes((G2Point() * SECRET).to_compressed_bytes()).hex()


def sealed(height: int, said: object) -> Any:
    """The proof, under PUBLIC_KEY, of a height that has one statement."""
    statement = cbor2.dumps(said)
    message = hash_of("seal", bytes.fromhex(VECTORS["network"]), height.to_bytes(8), hash_of("leaf", statement))
    signature = bytes((G1Point.hash_to_curve(message, SUITE) * SECRET).to_compressed_bytes())
    proof = {"signature": b64encode(signature).decode(), "statement": b64encode(statement).decode()}
    return proof | {"height": height, "index": 0, "path": ""}


def client(
    handle: Callable[[httpx.Request], httpx.Response],
    nodes: int = 7,
    stand: tuple[int, ...] = (7, 9, 180000000000001),
    **settings: Any,
) -> Tallyhall:
    """Whatever else they say, its nodes list the results that stand."""

    def node(request: httpx.Request) -> httpx.Response:
        if request.url.path == "/v1/events/page" and "types" in request.url.params:
            return httpx.Response(200, json={"events": [{"seq": seq} for seq in stand]})
        return handle(request)

    network = {"network": VECTORS["network"], "public_key": VECTORS["public_key"], "token": VECTORS["tokens"][0]["token"]}
    http = httpx.Client(transport=httpx.MockTransport(node))
    return Tallyhall([f"http://n{i}" for i in range(nodes)], http=http, **(network | settings))


def in_turn(*replies: httpx.Response) -> Callable[[httpx.Request], httpx.Response]:
    turn = count()
    return lambda request: replies[min(next(turn), len(replies) - 1)]


def test_only_what_is_sealed_is_believed() -> None:
    liars = in_turn(
        httpx.Response(200, json=FINAL | {"proof": VECTORS["false_proofs"][0]["proof"]}),
        httpx.Response(200, json=UNDETERMINED),
        httpx.Response(200, text="[]"),
        httpx.Response(404, text="<html>"),
        httpx.Response(404, json={"code": "not_found"}),
        httpx.Response(200, json=FINAL | {"paid": 999}),
    )
    assert client(liars).wait(FINAL["id"]).paid == FINAL["paid"]


def test_a_refusal_counts_once_over_a_third_give_it() -> None:
    asked = set()

    def refuse(request: httpx.Request) -> httpx.Response:
        asked.add(request.url.host)
        return httpx.Response(403, json={"code": "forbidden"})

    with pytest.raises(RefusedError) as refusal:
        client(refuse).get(FINAL["id"])
    assert (refusal.value.code, len(asked)) == ("forbidden", 3)


def test_a_silent_node_is_joined_by_another() -> None:
    turn, done = count(), threading.Event()

    def stall(request: httpx.Request) -> httpx.Response:
        if next(turn) == 0:
            done.wait()
        return httpx.Response(200, json=UNDETERMINED)

    with pytest.raises(UndeterminedError):
        client(stall, patience=0.05).wait(UNDETERMINED["id"])
    done.set()


def test_it_gives_up_when_no_node_answers() -> None:
    with pytest.raises(GaveUpError):
        client(lambda request: httpx.Response(503), timeout=0.2).status()


def test_a_stream_leaves_a_node_that_skips_a_result() -> None:
    def events(*questions: Any) -> httpx.Response:
        return httpx.Response(200, text="".join(f"data: {json.dumps({'question': q})}\n\n" for q in questions))

    hall = client(in_turn(events(FINAL), events(UNDETERMINED, UNDETERMINED), events(FINAL)))
    assert [q.seq for q in islice(hall.stream(), 2)] == [7, 9]


def test_two_seals_for_one_height_stop_the_client_for_good_and_are_shown_to_every_node() -> None:
    told = []
    heights = iter([7, 8, 7, 9])

    def seal(request: httpx.Request) -> httpx.Response:
        if request.url.path == "/v1/forks":
            told.append(request.url.host)
            return httpx.Response(200)
        taken = Request(Kind.CANCEL, "acme_mutual", request.headers["Idempotency-Key"], "policy", "{}")
        return httpx.Response(200, json={"receipt": {"proof": sealed(next(heights), {1: taken.digest})}})

    hall = client(seal, 2, public_key=PUBLIC_KEY)
    hall.cancel("policy", "a")
    hall.cancel("policy", "b")
    for key in "cd":
        with pytest.raises(ForkError):
            hall.cancel("policy", key)
    assert sorted(told) == ["n0", "n1"]


def test_a_webhooks_id_is_that_of_its_result() -> None:
    secret, verifier = "whsec_" + b64encode(bytes(32)).decode(), client(lambda request: httpx.Response(503)).verifier

    def deliver(id: str) -> None:
        body, now = json.dumps({"data": {"question": FINAL}}), datetime.now(UTC)
        signature = Webhook(secret).sign(id, now, body)
        headers = {"webhook-id": id, "webhook-timestamp": str(int(now.timestamp())), "webhook-signature": signature}
        verifier.webhook(body, headers, secret, FINAL["owner"])

    deliver("9")  # control
    with pytest.raises(BadProofError):
        deliver("9001")


@pytest.mark.parametrize("status", [404, 422])
def test_13_liars_of_40_cannot_end_the_wait_for_an_acknowledged_question(status: int) -> None:
    asked = count()
    pending = {name: value for name, value in FINAL.items() if name not in ("proof", "outcome")} | {
        "status": "pending",
        "paid": 0,
    }

    def reply(request: httpx.Request) -> httpx.Response:
        if int(request.url.host[1:]) < 13:
            return httpx.Response(status)
        time.sleep(0.02)
        return httpx.Response(200, json=FINAL if next(asked) > 80 else pending)

    assert client(reply, 40, patience=0.02).wait(FINAL["id"]).paid == FINAL["paid"]


def test_one_node_cannot_throttle_a_stream() -> None:
    def drip() -> Iterator[bytes]:
        for index in range(2000):
            time.sleep(0.01)
            notice = LIES["replies"]["a notice from far ahead"]["events"][0] | {"id": f"0-1-{index}"}
            yield f"data: {json.dumps(notice)}\n\n".encode()
        pytest.fail("the client never left")

    honest = httpx.Response(200, text=f"data: {json.dumps({'question': FINAL})}\n\n")
    assert ids(client(in_turn(httpx.Response(200, content=drip()), honest), patience=0.1).events())[-1] == "9"


OK = b"HTTP/1.1 200 OK\r\n"
DRIPS = {  # how a reply begins, and what then comes again and again, with no piece of a body
    "interim replies": (b"", b"HTTP/1.1 102 Processing\r\n\r\n"),
    "a header": (OK + b"X-Wait: ", b"x"),
    "empty gzip blocks": (OK + b"Content-Encoding: gzip\r\n\r\n" + gzip.compress(b"")[:10], b"\0\0\0\xff\xff"),
    "a chunk extension": (OK + b"Transfer-Encoding: chunked\r\n\r\n1;", b"x"),
}


@contextmanager
def dripping(start: bytes, drop: bytes, reused: bool, tls: ssl.SSLContext | None = None) -> Iterator[tuple[str, httpx.Client]]:
    """A node on a real socket, and a client that must hang up on it. It may first answer well, so that its connection is kept."""
    left = threading.Event()

    def serve() -> None:
        plain = listener.accept()[0]
        with tls.wrap_socket(plain, server_side=True) if tls else plain as connection:
            listener.close()
            if reused:
                connection.recv(1 << 16)
                connection.sendall(OK + b"Content-Length: 2\r\n\r\n{}")
            connection.recv(1 << 16)
            with suppress(OSError):
                connection.sendall(start)
                for _ in range(2000):
                    time.sleep(0.01)
                    connection.sendall(drop)
                return
            left.set()

    with socket.create_server(("127.0.0.1", 0)) as listener, httpx.Client(trust_env=False, verify=False) as http:
        url = f"{'https' if tls else 'http'}://127.0.0.1:{listener.getsockname()[1]}"
        node = threading.Thread(target=serve, daemon=True)
        node.start()
        if reused:
            Nodes([url], 60, http).anywhere(Call("GET", "/", lambda reply, node: True), time.monotonic() + 60)
        yield url, http
        node.join(60)
        assert left.is_set(), "the client never left"


@pytest.mark.parametrize("reused", [False, True])
@pytest.mark.parametrize("drip", DRIPS)
def test_a_stream_leaves_a_node_that_drips(drip: str, reused: bool) -> None:
    token = VECTORS["tokens"][0]["token"]
    with dripping(*DRIPS[drip], reused) as (url, http), pytest.raises(httpx.HTTPError):
        hall = Tallyhall([url], network=VECTORS["network"], public_key=PUBLIC_KEY, token=token, patience=0.3, http=http)
        list(_messages(hall._session, url, "/v1/events"))


@pytest.mark.parametrize("drip", DRIPS)
def test_a_call_hangs_up_on_a_node_that_drips(drip: str) -> None:
    with dripping(*DRIPS[drip], reused=True) as (url, http), pytest.raises(httpx.HTTPError):
        Nodes([url], 3, http)._once(url, Call("GET", "/", lambda reply, node: True), 1)


@pytest.fixture
def tls(tmp_path: Path) -> ssl.SSLContext:
    key, name, now = Ed25519PrivateKey.generate(), x509.Name.from_rfc4514_string("CN=node"), datetime.now(UTC)
    certificate = x509.CertificateBuilder(name, name, key.public_key(), 1, now, now).sign(key, None)
    file, context = tmp_path / "node.pem", ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    file.write_bytes(
        key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()) + certificate.public_bytes(Encoding.PEM)
    )
    context.load_cert_chain(file)
    return context


def test_a_call_hangs_up_on_a_node_that_drips_over_tls(tls: ssl.SSLContext) -> None:
    with dripping(*DRIPS["a header"], reused=True, tls=tls) as (url, http), pytest.raises(httpx.TimeoutException):
        Nodes([url], 3, http)._once(url, Call("GET", "/", lambda reply, node: True), 1)


def test_a_call_hangs_up_on_a_node_that_drips_its_handshake_through_a_proxy(tls: ssl.SSLContext) -> None:
    trusting = httpx.create_ssl_context(verify=False)
    with dripping(OK + b"\r\n", b"\x16\x03\x03\x40\x00", reused=False, tls=tls) as (url, _):
        with httpx.Client(proxy=httpx.Proxy(url, ssl_context=trusting)) as http, pytest.raises(httpx.TimeoutException):
            Nodes(["https://n0"], 3, http)._once("https://n0", Call("GET", "/", lambda reply, node: True), 3)


def test_a_node_cannot_leave_cookies() -> None:
    """They would fill the memory, and be sent to honest nodes of its domain until those refused every request."""
    sent = []

    def reply(request: httpx.Request) -> httpx.Response:
        sent.append(request.headers.get("Cookie"))
        return httpx.Response(200, json=FINAL, headers={"Set-Cookie": "junk=x; Path=/"})

    hall = client(reply, 1)
    for _ in range(2):
        hall.get(FINAL["id"])
    assert not any(sent) and not hall._session.nodes.http.cookies


@pytest.mark.parametrize("status", [200, 404])
@pytest.mark.parametrize("streams", [False, True])
def test_a_compressed_reply_is_not_read(status: int, streams: bool) -> None:
    read = []

    def bomb() -> Iterator[bytes]:
        read.append(True)
        yield gzip.compress(gzip.compress(b" " * 1000))

    liar = httpx.Response(status, headers={"Content-Encoding": "gzip, gzip"}, content=bomb())
    hall = client(in_turn(liar, served({"question": FINAL}) if streams else httpx.Response(200, json=FINAL)))
    assert (next(hall.events()).question if streams else hall.get(FINAL["id"])).id == FINAL["id"]
    assert not read


@pytest.mark.parametrize("status", [200, 503])
@pytest.mark.parametrize("encoding", ["utf-8", "utf-16-le"])
def test_a_reply_of_millions_of_values_is_not_parsed(status: int, encoding: str) -> None:
    body = ('{"a":"\u2200\\\\","title":"parsed","b":[' + "[]," * (1 << 20) + "0]}").encode(encoding)
    liar = httpx.MockTransport(lambda request: httpx.Response(status, content=body))
    nodes = Nodes(["http://n0"], 60, httpx.Client(transport=liar))
    with pytest.raises((httpx.ReadError, UnicodeError, json.JSONDecodeError, RefusedError)) as refused:
        nodes._once("http://n0", Call("GET", "/", lambda reply, node: True), 600)
    assert "parsed" not in str(refused.value)


def test_a_large_record_is_read_whatever_its_passages_hold() -> None:
    seat = {f"field{i}": i for i in range(43)}
    record = {"passage": '\\"[{,' * (1 << 20), "rounds": [{"seats": [seat] * 400}] * 42}
    body = json.dumps(record).encode()
    pieces = (body[at : at + 4099] for at in range(0, len(body), 4099))  # Some end within an escape.
    read: object = client(lambda request: httpx.Response(200, content=pieces), 1, patience=60).record(FINAL["id"])
    assert read == record


def test_events_cross_a_gap_that_takes_many_turns_to_scan() -> None:
    """Node 0 says that it has looked far past the event, and nodes 1 and 2 have looked into what a recovery gave up."""
    visits = count()

    def node(request: httpx.Request) -> httpx.Response:
        after = int(request.url.params["after"])
        if next(visits) > 24:
            pytest.fail("the client gets nowhere")
        if after == 77:
            return httpx.Response(422, json={"code": "invalid"})
        if request.url.host != "n3":
            return httpx.Response(200, text=f"id: {999999 if request.url.host == 'n0' else 77}\n\n")
        if after == 2:
            return httpx.Response(200, text=f"id: 9\ndata: {json.dumps({'question': FINAL})}\n\n")
        return httpx.Response(200, text=f"id: {after + 1}\n\nid: 99\n")

    assert next(client(node, 4).events()).id == "9"


def test_a_node_is_not_asked_whose_webhooks_it_has() -> None:
    with pytest.raises(ValueError, match="number of the validator"):
        client(lambda request: httpx.Response(200, json={"validator": 1})).remove_webhook("http://n0", "books")


def test_a_clients_own_changes_of_webhooks_take_turns() -> None:
    sent: list[str] = []

    def node(request: httpx.Request) -> httpx.Response:
        if request.method == "GET":
            return httpx.Response(200, json={"serial": len(sent), "webhooks": []})
        time.sleep(0.05)
        sent.append(request.url.params.get("serial"))
        return httpx.Response(200, json={})

    hall = client(node, validators={"http://n0": 0}, patience=60)
    with ThreadPoolExecutor(2) as pool:
        list(pool.map(lambda name: hall.remove_webhook("http://n0", name), ("books", "audit")))
    assert sent == ["0", "1"]


def test_a_statement_goes_to_thirteen_nodes_of_many(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(Verifier, "status_in", lambda *_: "pending")
    asked: list[str] = []

    def node(request: httpx.Request) -> httpx.Response:
        asked.append(request.url.host)
        time.sleep(len(asked) / 500)
        return scripted(LIES["replies"]["taken"], request)

    client(node, 400, patience=60).ask(**vars(ROW))
    assert len(set(asked)) == 13


def test_an_appeal_with_no_receipt_goes_to_ever_more_nodes() -> None:
    all_asked = threading.Barrier(7)

    def flooded(request: httpx.Request) -> httpx.Response:
        all_asked.wait(30)
        return httpx.Response(409, json={"code": "not_appealable"})

    with pytest.raises(RefusedError):
        client(flooded, patience=0.05, timeout=20).appeal(FINAL["id"], "a")


def test_a_change_of_a_webhook_that_is_in_doubt_is_not_made_afresh() -> None:
    sent: list[str] = []

    def node(request: httpx.Request) -> httpx.Response:
        if request.method == "GET":
            return httpx.Response(200, json={"serial": len(sent), "webhooks": []})
        sent.append(request.url.params.get("serial"))
        return httpx.Response({1: 503, 2: 409}.get(len(sent), 200), json={})

    with pytest.raises(GaveUpError, match="may have been made"):
        client(node, validators={"http://n0": 0}).remove_webhook("http://n0", "books")
    assert sent == ["0", "0"]


def test_a_change_of_a_webhook_that_a_proxy_repeats_is_not_made_afresh() -> None:
    """The proxy's first copy is made, another client undoes it, and the second copy gets 409."""
    changes: list[str] = []

    def proxy(request: httpx.Request) -> httpx.Response:
        if request.method == "GET":
            return httpx.Response(200, json={"serial": len(changes), "webhooks": []})
        changes.append("removed")
        if len(changes) > 1:
            return httpx.Response(200, json={})
        changes.append("set by another")
        return httpx.Response(409, json={})

    with suppress(GaveUpError, RefusedError):
        client(proxy, validators={"http://n0": 0}).remove_webhook("http://n0", "books")
    assert changes == ["removed", "set by another"]


def test_a_change_of_a_webhook_waits_for_a_slow_reply() -> None:
    changes = count()

    def node(request: httpx.Request) -> httpx.Response:
        if request.method == "GET":
            return httpx.Response(200, json={"serial": 0, "webhooks": []})
        if next(changes) > 0:
            return httpx.Response(409, json={})
        time.sleep(0.2)
        return httpx.Response(200, json={})

    client(node, validators={"http://n0": 0}, patience=0.01).remove_webhook("http://n0", "books")
    assert next(changes) == 1


# The lies that every SDK must see through.

PARTS = {
    "$undetermined": UNDETERMINED,
    "$final": FINAL,
    "$receipt": VECTORS["receipts"][1],
    "$id": FINAL["id"],
    "$request": FINAL["request"],
}
LIES = json.loads(re.sub(r'"(\$\w+)"', lambda m: json.dumps(PARTS[m[1]]), (Path(__file__).parents[2] / "lies.json").read_text()))
ROW = Row(FINAL["contract"], FINAL["key"], FINAL["args"], FINAL["metadata"], FINAL["links"], VECTORS["requests"][1]["text"])


def scripted(script: Any, request: httpx.Request) -> httpx.Response:
    if request.url.path != "/v1/events":
        return httpx.Response(script.get("status", 200), json=script["body"])
    known, after = ["0", *(event["id"] for event in script["events"])], request.url.params["after"]
    events = script["events"][known.index(after) :][: script.get("most")] if after in known else []
    return httpx.Response(200, text="".join(f"data: {json.dumps(event)}\n\n" for event in events))


def ids(stream: Iterator[Any]) -> list[str]:
    got: list[str] = []
    while "9" not in got:
        item = next(stream)
        got.append(str(getattr(item, "seq", item.id)))
    return got


def status(reply: Any) -> list[str]:
    question = getattr(reply, "question", reply)
    return [question.status, question.contract]


def windows(question: Any) -> list[str]:
    sides = question.reported.get("windows", {}).values()
    return [question.key, *(window.get("appealable_until", "")[11:19] for window in (question.reported, *sides))]


CALLS: dict[str, Callable[[Tallyhall], list[Any]]] = {
    "get": lambda hall: status(hall.get(FINAL["id"])),
    "windows": lambda hall: windows(hall.get(FINAL["id"])),
    "wait": lambda hall: status(hall.wait(FINAL["id"])),
    "wait until accepted": lambda hall: status(hall.wait(FINAL["id"], "accepted")),
    "ask": lambda hall: status(hall.ask(**vars(ROW))),
    "ask all": lambda hall: status(hall.ask_all([ROW])[0]),
    "list": lambda hall: [word for q in hall.questions() for word in (q["status"], q["contract"])],
    "keys": lambda hall: [key["name"] for key in hall.keys()],  # noqa: SIM118
    "statements": lambda hall: [statement.get("text", "") for statement in hall.statements(FINAL["id"])],
    "sweep": lambda hall: [str(hall.sweep("storm")["asked"])],
    "hand in": lambda hall: [str(hall.hand_in(b"{}")["number"])],
    "stream": lambda hall: ids(hall.stream()),
    "events": lambda hall: ids(hall.events()),
    "events from now": lambda hall: ids(hall.events("now")),
}


@pytest.mark.parametrize("case", LIES["cases"], ids=lambda case: f"{case['call']}: {case['lie']}")
def test_the_lies_that_every_sdk_must_see_through(case: dict[str, Any]) -> None:
    asked: dict[str, int] = {}
    lock = threading.Lock()

    def reply(request: httpx.Request) -> httpx.Response:
        with lock:
            place = asked.setdefault(request.url.host, len(asked)) - case.get("after", 0)
        return scripted(LIES["replies"][case["lie" if place in (0, 1) else "truth"]], request)

    try:
        words = CALLS[case["call"]](client(reply, patience=60))
    except RefusedError as refusal:
        words = [refusal.code]
    assert " ".join(words) == case["want"]
    assert len(asked) > 2


def test_a_row_of_a_batch_is_refused_by_over_a_third_of_many_nodes() -> None:
    asked = set()

    def refuse(request: httpx.Request) -> httpx.Response:
        asked.add(request.url.host)
        return scripted(LIES["replies"]["row refused"], request)

    assert isinstance(client(refuse, 40, patience=60).ask_all([ROW])[0], RefusedError)
    assert 14 <= len(asked) <= 17


def test_13_liars_of_40_cannot_hide_that_a_stream_is_refused(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("tallyhall.stream.backoff", lambda failures: 0)
    visits = count(1)

    def reply(request: httpx.Request) -> httpx.Response:
        if next(visits) > 40:
            pytest.fail("every node has been asked")
        return httpx.Response(200, text="event: idle\n\n") if int(request.url.host[1:]) < 13 else httpx.Response(401)

    with pytest.raises(RefusedError):
        next(client(reply, 40).stream())


def test_a_node_that_serves_an_idle_stream_takes_back_its_refusal(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("tallyhall.stream.backoff", lambda failures: 0)
    visits = count()

    def reply(request: httpx.Request) -> httpx.Response:
        tour = next(visits) // 4
        if tour == 3:
            return scripted(LIES["replies"]["results"], request)
        return httpx.Response(401) if request.url.host == f"n{tour}" and tour != 1 else httpx.Response(200, text="")

    assert next(client(reply, 4).stream()).seq == 7


def test_a_proved_receipt_outlasts_the_signature_that_it_was_given_for(monkeypatch: pytest.MonkeyPatch) -> None:
    turn, real = count(), time.monotonic

    def reply(request: httpx.Request) -> httpx.Response:
        asked = next(turn)
        if asked == 1:
            monkeypatch.setattr(time, "monotonic", lambda: real() + 130)
        return httpx.Response(401) if 1 <= asked <= 5 else scripted(LIES["replies"]["taken"], request)

    assert status(client(reply, 4, patience=60, timeout=600).ask(**vars(ROW))) == ["pending", "kessa"]


def test_junk_notices_cannot_starve_events(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("tallyhall.stream.backoff", lambda failures: 0)
    monkeypatch.setattr("tallyhall.stream.MAX_NOTICES", 1000)
    notice, turns = LIES["replies"]["a notice from far ahead"]["events"][0], count(1)

    def reply(request: httpx.Request) -> httpx.Response:
        turn = next(turns)
        if turn > 100:
            pytest.fail("every node has had its turn")
        events = [notice | {"id": "0-1-0"} if request.url.params["after"] == "0" else {"question": FINAL}]
        if turn % 3 == 0:
            events = [notice | {"id": f"0-{turn}-{i}"} for i in range(100)]
        return httpx.Response(200, text="".join(f"data: {json.dumps(event)}\n\n" for event in events))

    assert ids(client(reply, 100, patience=60).events())[-1] == "9"


def test_a_node_that_is_named_twice_is_not_two_witnesses() -> None:
    urls = ["https://liar.example", "https://liar.example/", "https://LIAR.example:443"]
    with httpx.Client() as http:
        assert Nodes(urls, 3, http).urls == urls[:1]


def test_blank_arguments_do_not_make_a_proved_result_unreadable() -> None:
    statement = cbor2.loads(b64decode(FINAL["proof"]["statement"]))
    statement[2][11][2] = b" \n"
    verifier = Verifier(VECTORS["network"], PUBLIC_KEY)
    assert verifier.result(sealed(1, statement)).args == {}


def test_a_question_with_deep_metadata_can_be_read() -> None:
    pending = LIES["replies"]["pending"]["body"] | {"metadata": {"": json.loads("[" * 509 + "]" * 509)}}
    assert client(lambda request: httpx.Response(200, json=pending)).get(FINAL["id"]).status == "pending"


def listed(questions: list[Any], status: int, code: str) -> tuple[list[Any], int]:
    """Has the first node list these, and the others none. Returns the list, and how many reads of one question were refused."""
    pages, reads = count(), count()

    def reply(request: httpx.Request) -> httpx.Response:
        if request.url.path == "/v1/questions":
            return httpx.Response(200, json={"questions": [] if next(pages) else questions})
        next(reads)
        return httpx.Response(status, json={"code": code})

    return list(client(reply, 4, patience=60).questions()), next(reads)


def test_a_liar_cannot_have_more_than_a_page_read_again() -> None:
    assert listed([{"id": FINAL["id"], "status": "pending"}] * 1001, 404, "not_found") == ([], 0)


def test_a_cursor_that_rewinds_a_list_repeats_nothing() -> None:
    pending = {"id": FINAL["id"], "status": "pending"}

    def reply(request: httpx.Request) -> httpx.Response:
        page = {"questions": [pending, FINAL], "contracts": [{"id": "kessa"}]}
        return httpx.Response(200, json=page | {"next": "" if "cursor" in request.url.params else "0."})

    assert [q["status"] for q in client(reply, 1).questions()] == ["pending", "final"]
    assert len(list(client(reply, 1).contracts())) == 1


def test_a_list_is_not_cut_short_in_silence_by_a_revocation() -> None:
    with pytest.raises(RefusedError):
        listed([FINAL], 401, "bad_credentials")


def appealed(stands: int, overturns: int | None = None) -> tuple[str, set[int]]:
    """Appeals at seven nodes, of which the first two that are asked lie. Returns the refusal, and the answers signed for."""
    asked: dict[str, int] = {}
    signed, lock = set[int](), threading.Lock()

    def reply(request: httpx.Request) -> httpx.Response:
        named = json.loads(request.content)["overturns"]
        with lock:
            signed.add(named)
            lies = asked.setdefault(request.url.host, len(asked)) < 2
        return httpx.Response(409, json={"code": "answer_changed" if lies or named < stands else "not_appealable"})

    with pytest.raises(RefusedError) as refusal:
        client(reply, patience=60).appeal(FINAL["id"], "a", "It was open.", overturns=overturns)
    return refusal.value.code, signed


def test_an_appeal_is_signed_for_the_next_answer_only_once_an_honest_node_says_that_it_has_changed() -> None:
    assert appealed(0) == ("not_appealable", {0})
    assert appealed(2) == ("not_appealable", {0, 1, 2})


def test_an_appeal_that_names_its_answer_is_signed_for_no_other() -> None:
    assert appealed(2, 0) == ("answer_changed", {0})
    assert appealed(2, 1) == ("answer_changed", {1})


def test_an_appeal_gives_up_on_an_answer_that_keeps_changing() -> None:
    turns = count()

    def reply(request: httpx.Request) -> httpx.Response:
        time.sleep(0.01)  # So a hundred turns outlast the timeout.
        return httpx.Response(409, json={"code": "answer_changed" if next(turns) < 100 else "not_appealable"})

    with pytest.raises(GaveUpError):
        client(reply, 1, timeout=0.2).appeal(FINAL["id"], "a")


@pytest.mark.parametrize("link", ["", "https://a.example/ https://b.example/"])
def test_links_that_a_liar_could_carry_as_other_links_are_never_signed(link: str) -> None:
    hall = client(lambda request: httpx.Response(400, json={"code": "malformed"}), 1)
    with pytest.raises(ValueError, match="a link"):
        hall.ask(ROW.contract, ROW.key, links=[link])
    with pytest.raises(ValueError, match="a link"):
        hall.appeal(FINAL["id"], "a", links=[link])


def test_a_key_that_expired_in_1970_is_not_signed_as_one_that_never_does() -> None:
    hall = client(lambda request: httpx.Response(401, json={"code": "bad_credentials"}), 1)
    with pytest.raises(ValueError, match="expires_at"):
        hall.create_token("desk", ["read"], expires_at=datetime.fromtimestamp(0, UTC))


def test_a_limit_that_cannot_be_read_is_not_signed_as_no_limit() -> None:
    hall = client(lambda request: httpx.Response(422, json={"code": "invalid"}), 1)
    unset: list[Any] = [None, ""]
    for limit in unset:
        with pytest.raises(TypeError):
            hall.set_cap(daily=limit)
    with pytest.raises(TypeError):
        hall.create_token("desk", ["read"], expires_at=unset[1])


@pytest.mark.parametrize("status", [400, 402, 413, 422, 503])
def test_a_refusal_says_whether_it_is_for_good_and_the_write_has_had_no_other_key(status: int) -> None:
    keys = set()

    def refuse(request: httpx.Request) -> httpx.Response:
        keys.add(request.headers["Idempotency-Key"])
        return httpx.Response(status, json={"code": "unverified"} if status == 503 else {})

    with pytest.raises(RefusedError) as refusal:
        client(refuse, 4).ask(ROW.contract, ROW.key)
    assert (refusal.value.for_good, keys) == (status in (402, 422), {ROW.key})


def served(*events: object) -> httpx.Response:
    return httpx.Response(200, text="".join(f"data: {json.dumps(event)}\n\n" for event in events))


NOTICE = LIES["replies"]["events"]["events"][1]


@pytest.mark.parametrize("said", ["7", "0", "999999", "now", 5])
def test_a_gap_is_told_once_and_no_liar_chooses_where_to_read_again(said: object) -> None:
    def told(*types: str) -> list[str | None]:
        events = ({"question": UNDETERMINED}, NOTICE | {"missed_after": said}, {"question": FINAL})
        stream = client(lambda request: served(*events)).events(types=types)
        return [event.missed_after for event in islice(stream, len(types) or 3)]

    assert told() == [None, "7", None]
    assert told("question.final") == ["7"]
    result = next(client(lambda request: served({"question": FINAL, "missed_after": said})).events("7"))
    assert result.missed_after == "7"


def test_a_liar_cannot_have_events_from_now_refused(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("tallyhall.stream.backoff", lambda failures: 0)
    given_up = "7-999-0"
    first: dict[str, str] = {}

    def reply(request: httpx.Request) -> httpx.Response:
        after, lies = request.url.params["after"], first.setdefault("liar", request.url.host) == request.url.host
        if after == "now":
            return httpx.Response(200, json={"next": given_up if lies else "7-999-7999999"})
        if lies:
            return served(NOTICE)
        return httpx.Response(422, json={"code": "invalid"}) if after == given_up else served({"question": FINAL})

    assert ids(client(reply, 4, patience=60).events("now"))[-1] == "9"
    with pytest.raises(RefusedError):  # A reader who was served that event must hear that it is undone.
        ids(client(reply, 4, patience=60).events(given_up))


def test_a_liar_cannot_put_now_at_a_result_that_was_given_up(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("tallyhall.stream.backoff", lambda failures: 0)
    first: dict[str, str] = {}

    def reply(request: httpx.Request) -> httpx.Response:
        after, lies = request.url.params["after"], first.setdefault("liar", request.url.host) == request.url.host
        if after == "now":
            return httpx.Response(200, json={"next": "12-999-0" if lies else "180000000000001-999-7999999"})
        return served({"question": FINAL}) if after == "0" else httpx.Response(422, json={"code": "invalid"})

    assert ids(client(reply, 4, patience=60).events("now"))[-1] == "9"
    with pytest.raises(RefusedError):  # A reader who was served that result must hear that it is undone.
        ids(client(reply, 4, patience=60).events("12"))


def test_a_liar_cannot_hide_that_a_streams_last_result_is_undone(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("tallyhall.stream.backoff", lambda failures: 0)
    statement = cbor2.loads(b64decode(FINAL["proof"]["statement"])) | {6: 180000000000001, 8: 3}
    result = {"question": FINAL | {"proof": sealed(1, statement)}}
    refusal = httpx.Response(422, json={"code": "invalid"})
    with pytest.raises(RefusedError):
        next(client(in_turn(served(result), refusal), 4, public_key=PUBLIC_KEY).stream(5))
    # For another reader, 5 was a rival's, and stands.
    assert next(client(lambda request: served(result), 4, public_key=PUBLIC_KEY).stream(5)).previous == 3


def test_no_node_is_asked_again_before_its_retry_after() -> None:
    asked = []

    def unsure(request: httpx.Request) -> httpx.Response:
        asked.append(request.url.host)
        after = {"Retry-After": "1" if request.url.host == "n0" else "Fri, 01 Jan 2100 00:00:00 GMT"}
        return httpx.Response(200, json=FINAL) if len(asked) > 2 else httpx.Response(503, headers=after)

    began = time.monotonic()
    client(unsure, nodes=2).get(FINAL["id"])
    assert sorted(asked) == ["n0", "n0", "n1"] and time.monotonic() - began >= 1


def test_no_copies_are_sent_while_all_receipts_are_as_slow() -> None:
    sent = count()

    def slow(request: httpx.Request) -> httpx.Response:
        next(sent)
        time.sleep(float(request.content))
        return httpx.Response(200, json={})

    nodes = Nodes([f"http://n{i}" for i in range(7)], 0.01, httpx.Client(transport=httpx.MockTransport(slow)))

    def ask(seconds: str) -> bool:
        call = Call("POST", "/", lambda reply, node: True, body=seconds, asks=True, proves=lambda problem: False)
        return nodes.anywhere(call, time.monotonic() + 60)

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(ask, ["1"] * 16))
    before = next(sent)
    ask("0.2")
    assert before > 16
    assert next(sent) == before + 2
