"""Each of these states what the documents promise."""

import time
from itertools import count

import httpx
import pytest
from test_liars import FINAL, client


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
