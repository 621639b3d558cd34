"""Each of these states what the documents promise."""

import json
import time
from base64 import b64encode
from datetime import UTC, datetime
from itertools import count

import httpx
import pytest
from standardwebhooks.webhooks import Webhook
from test_liars import FINAL, client

from tallyhall import BadProofError


@pytest.mark.parametrize("status", [404, pytest.param(422, marks=pytest.mark.known_bug("D9"))])  # 404 is the control
def test_13_liars_of_40_cannot_end_the_wait_for_an_acknowledged_question(status: int) -> None:
    asked = count()
    pending = {name: value for name, value in FINAL.items() if name != "proof"} | {"status": "pending", "paid": 0}

    def reply(request: httpx.Request) -> httpx.Response:
        if int(request.url.host[1:]) < 13:
            return httpx.Response(status)
        time.sleep(0.02)
        return httpx.Response(200, json=FINAL if next(asked) > 80 else pending)

    assert client(reply, 40, patience=0.02).wait(FINAL["id"]).paid == FINAL["paid"]


@pytest.mark.known_bug("D10")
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
