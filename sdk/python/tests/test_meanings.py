"""Args that earlier rules sealed, and the parser against the network's strict reader."""

import json
import os
import struct
import subprocess
from base64 import b64decode, b64encode
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import cbor2
import httpx
import pytest
from standardwebhooks.webhooks import Webhook
from test_liars import FINAL, PUBLIC_KEY, client, sealed
from test_vectors import VECTORS

from tallyhall.models import Final
from tallyhall.parsing import parse
from tallyhall.verifier import Verifier


def meaning(value: Any) -> str:
    match value:
        case None | bool():
            return json.dumps(value)
        case str():
            return "s" + value.encode().hex()
        case list():
            return "[" + ",".join(map(meaning, value)) + "]"
        case dict():
            return "{" + ",".join(sorted(f"{meaning(name)}:{meaning(item)}" for name, item in value.items())) + "}"
    return "n" + struct.pack(">d", value + 0.0).hex()


def test_the_parser_agrees_with_the_strict_reader_and_gets_past_the_rest() -> None:
    command = ["go", "run", "./scripts/json-cases", os.environ.get("TALLYHALL_SEED", ""), os.environ.get("JSON_CASES", "3000")]
    cases = [line.split() for line in subprocess.check_output(command, cwd=Path(__file__).parents[3], text=True).splitlines()]
    for document, means in cases:
        value = parse(bytes.fromhex(document))
        assert means == "refused" or meaning(value) == means, bytes.fromhex(document)
    assert len({means for _, means in cases}) > 500


def result_with(args: str, contract: str = FINAL["contract"]) -> str:
    """A true result as a node sends it, with its args as they were written."""
    statement = cbor2.loads(b64decode(FINAL["proof"]["statement"]))
    statement[2][2], statement[2][11][2], statement[6], statement[8] = contract, args.encode(), 7, 0
    return json.dumps(FINAL | {"args": "ARGS", "contract": contract, "proof": sealed(1, statement)}).replace('"ARGS"', args)


@pytest.mark.parametrize("hidden", ["9" * 5000, "[" * 3000 + '"]"' + "]" * 3000], ids=["long", "deep"])
def test_one_claim_stops_no_reader(hidden: str) -> None:
    question = result_with(f'{{"@edition":{hidden},"@edition":1}}')
    event = f'{{"id":"7","type":"question.final","question":{question}}}'
    replies = {"/v1/events": f"data: {event}\n\n", "/v1/questions": f'{{"questions":[{question}]}}'}

    def node(request: httpx.Request) -> httpx.Response:
        kind = "text/event-stream" if request.url.path == "/v1/events" else "application/json"
        return httpx.Response(200, text=replies.get(request.url.path, question), headers={"Content-Type": kind})

    hall = client(node, public_key=PUBLIC_KEY, timeout=10)
    assert hall.wait(FINAL["id"]).args == {"@edition": 1}
    assert [q["args"] for q in hall.questions()] == [{"@edition": 1}]
    assert next(hall.stream(0)).args == {"@edition": 1}

    secret, body, now = "whsec_" + b64encode(bytes(24)).decode(), f'{{"data":{event}}}', datetime.now(UTC)
    signature = Webhook(secret).sign("7", now, body)
    headers = {"webhook-id": "7", "webhook-timestamp": str(int(now.timestamp())), "webhook-signature": signature}
    delivered = Verifier(VECTORS["network"], PUBLIC_KEY).webhook(body, headers, secret, FINAL["owner"]).question
    assert isinstance(delivered, Final) and delivered.args == {"@edition": 1}


@pytest.mark.parametrize("name", ["choices", "sources", "Sources", "\\u017fources", "s\\u006furces"])
def test_a_one_off_with_two_meanings_shows_neither(name: str) -> None:
    args = f'{{"sources":["http://a.example/"],"{name}":["http://b.example/"]}}'
    proof = json.loads(result_with(args, "@" + FINAL["id"]))["proof"]
    shown = Verifier(VECTORS["network"], PUBLIC_KEY).result(proof).args
    assert shown == (json.loads(args) if name == "choices" else {"@ambiguous": args})
