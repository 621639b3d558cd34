"""The client against nodes that lie, stall or fork."""

import json
import threading
from base64 import b64encode
from collections.abc import Callable
from datetime import UTC, datetime
from itertools import count, islice
from typing import Any

import cbor2
import httpx
import pytest
from py_arkworks_bls12381 import G1Point, G2Point, Scalar
from standardwebhooks.webhooks import Webhook
from test_vectors import VECTORS

from tallyhall import BadProofError, ForkError, GaveUpError, RefusedError, Tallyhall, UndeterminedError
from tallyhall.signing import Kind, Request, hash_of
from tallyhall.verifier import SUITE

UNDETERMINED, FINAL = (result["question"] for result in VECTORS["results"])


def client(handle: Callable[[httpx.Request], httpx.Response], nodes: int = 7, **settings: Any) -> Tallyhall:
    network = {"network": VECTORS["network"], "public_key": VECTORS["public_key"], "token": VECTORS["tokens"][0]["token"]}
    http = httpx.Client(transport=httpx.MockTransport(handle))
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
    secret, told = Scalar(1234567), []
    heights = iter([7, 8, 7, 9])

    def seal(request: httpx.Request) -> httpx.Response:
        if request.url.path == "/v1/forks":
            told.append(request.url.host)
            return httpx.Response(200)
        height = next(heights)
        taken = Request(Kind.CANCEL, "acme_mutual", request.headers["Idempotency-Key"], "policy", "{}")
        statement = cbor2.dumps({1: taken.digest})
        message = hash_of("seal", bytes.fromhex(VECTORS["network"]), height.to_bytes(8), hash_of("leaf", statement))
        signature = bytes((G1Point.hash_to_curve(message, SUITE) * secret).to_compressed_bytes())
        proof = {"signature": b64encode(signature).decode(), "statement": b64encode(statement).decode()}
        return httpx.Response(200, json={"receipt": {"proof": proof | {"height": height, "index": 0, "path": ""}}})

    hall = client(seal, 2, public_key=bytes((G2Point() * secret).to_compressed_bytes()).hex())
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
