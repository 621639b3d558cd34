"""The client against a running network. One of the nodes that it is given is dead."""

import os
import queue
import threading
from base64 import b64encode
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import islice
from typing import Any

import httpx
import pytest
from conftest import ROOT

import tallyhall
from tallyhall import Acknowledged, BadProofError, Final, Policy, RefusedError, Row, Tallyhall

SOURCE = (ROOT / "examples/port_closure.yaml").read_text(encoding="utf-8")
NOW = datetime.now(UTC)


def connect(dev: Any, **credentials: Any) -> Tallyhall:
    nodes = [node["url"] for node in dev["nodes"]] + ["http://127.0.0.1:1"]
    return Tallyhall(nodes, network=dev["network"], public_key=dev["public_key"], validators={nodes[0]: 0}, **credentials)


@pytest.fixture
def hall(dev: Any) -> Iterator[Tallyhall]:
    with connect(dev, token=dev["token"]) as hall:
        yield hall


def policy(dev: Any, id: str) -> Policy:
    params = {"place": "kessa", "threshold_hours": 48, "payout": 1000, "cover": 5000, "sites": dev["sites"]}
    return {"id": id, "params": params, "cover": {"from": "2025-01-01T00:00:00Z"}}


def test_a_claim_is_asked_appealed_paid_and_reconciled(dev: Any, hall: Tallyhall) -> None:
    token, holder = tallyhall.generate_holder()
    terms = policy(dev, "held")
    terms["holder"] = holder
    # A busy machine can miss the cluster's 5 s.
    source = SOURCE.replace("name: port_closure", "name: contested\nappeal_window: 30s")
    hall.create(hall.publish(source)["name"], [terms])
    claimant = connect(dev, token=token)

    asked = claimant.ask("held", "claim/1", statement="We lay at anchor <é> & 🌊", metadata={"desk": "nørth"})
    claimant.wait(asked.id, "accepted")
    hall.appeal(asked.id, "appeal-1", "The port was open.")
    result = hall.wait(asked.id)
    assert (result.paid, result.key, result.metadata) == (1000, "claim/1", {"desk": "nørth"})
    assert result.terms == tallyhall.terms_digest(source, terms["params"])
    assert hall.record(asked.id)["appeals"] != []
    assert [s["text"] for s in hall.statements(asked.id)] == ["We lay at anchor <é> & 🌊", "The port was open."]
    hall.erase("held", asked.id)

    assert next(q for q in hall.stream() if q.contract == "held") == result
    assert next(hall.events(contract="held")).type == "question.accepted"
    assert [q["key"] for q in hall.questions(contract="held", paid=True, ended_after=NOW - timedelta(1))] == ["claim/1"]
    assert [q["id"] for q in hall.claims("held")] == [asked.id]
    assert hall.totals(contract="held")["paid"] == 1000
    with pytest.raises(RefusedError, match="401"):
        connect(dev).get(asked.id)


def test_asks_that_come_together_share_a_signature(dev: Any, hall: Tallyhall) -> None:
    hall.create("port_closure", [policy(dev, "bundled")])
    alone: set[str] = set()
    http = httpx.Client(event_hooks={"request": [lambda request: alone.add(request.headers.get("Idempotency-Key", ""))]})
    keys, start = [f"bundled-{n}" for n in range(40)], threading.Barrier(40)
    with connect(dev, token=dev["token"], http=http) as busy, ThreadPoolExecutor(len(keys)) as threads:

        def ask(key: str) -> str | int:
            start.wait()
            try:
                return busy.ask("absent" if key == keys[20] else "bundled", key).id
            except RefusedError as refusal:
                return refusal.status

        ids = [tallyhall.question_id(dev["app"], key) for key in keys]
        assert list(threads.map(ask, keys)) == [*ids[:20], 404, *ids[21:]]
    assert keys[20] in alone
    assert len(alone) < len(keys)


def test_forty_thousand_policies_load_without_the_bad_ones(dev: Any, hall: Tallyhall) -> None:
    book = [policy(dev, f"book-{n:05}") for n in range(40_000)]
    book[7]["params"] = book[39_000]["params"] = {"place": "kessa"}
    refused = hall.create_each("port_closure", book)
    assert {i: error.code for i, error in refused.items()} == {7: "invalid", 39_000: "invalid"}
    assert hall.contract("book-39999")["template"] == "port_closure"
    assert sum(1 for _ in hall.contracts(prefix="book-0")) == 9_999


def test_a_load_with_bad_rows_makes_none_and_names_them_all(dev: Any, hall: Tallyhall) -> None:
    book = [policy(dev, f"load-{n:04}") for n in range(5000)]
    book[4000]["params"] = {"place": "kessa"}
    book[4999] |= {"id": "load-0000", "public": True}
    with pytest.raises(RefusedError, match=r"contracts\[4000\].params.*0 policies were made") as refusal:
        hall.create("port_closure", book)
    assert refusal.value.load and list(refusal.value.load.refused) == [4000, 4999]
    assert not list(hall.contracts(prefix="load-"))


def test_a_load_that_fails_part_way_says_what_was_made(dev: Any, hall: Tallyhall, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(hall, "check_policies", lambda *_: {})  # The id is taken after the check.
    hall.create("port_closure", [policy(dev, "part-4000") | {"public": True}])
    with pytest.raises(RefusedError, match=r"contracts\[4000\].id") as refusal:
        hall.create("port_closure", [policy(dev, f"part-{n:04}") for n in range(5000)])
    assert refusal.value.load and refusal.value.load.made
    assert {*refusal.value.load.made, "part-4000"} == {contract["id"] for contract in hall.contracts(prefix="part-")}


def test_a_bad_row_costs_the_others_nothing(dev: Any, hall: Tallyhall) -> None:
    hall.create("port_closure", (policy(dev, f"row-{n}") for n in range(600)))
    *good, missing, unsendable = hall.ask_all(
        [*(Row(f"row-{n}", f"row-{n}") for n in range(600)), Row("no-such", "row-x"), Row("row-0", "no spaces")]
    )
    assert all(isinstance(result, Acknowledged) for result in good)
    assert isinstance(missing, RefusedError) and missing.code == "not_found"
    assert isinstance(unsendable, ValueError)
    results = islice((q for q in hall.stream() if q.key.startswith("row-")), 600)
    assert sum(q.paid for q in results if isinstance(q, Final)) == 600_000


def test_a_key_is_rotated_and_an_old_claim_can_still_be_sent_again(dev: Any, hall: Tallyhall) -> None:
    key, public_key = tallyhall.generate_key()
    hall.enrol("acme", public_key, allowance=5)
    old = connect(dev, app="acme", key=key)
    old.create("port_closure", [policy(dev, "acme-1")])
    first = old.ask("acme-1", "claim-1", statement="In my own words.")

    token, _ = old.create_token("next", ["manage", "ask", "read", "appeal"])
    new = connect(dev, token=token)
    new.revoke_key(public_key)
    assert new.ask("acme-1", "claim-1", statement="In my own words.").id == first.id
    with pytest.raises(RefusedError, match=r"503.*been revoked"):
        old.ask("acme-1", "claim-2")

    reader, _ = new.create_token("reader", ["read"], expires_at=NOW + timedelta(1))
    with pytest.raises(RefusedError, match="403"):
        connect(dev, token=reader).ask("acme-1", "claim-3")
    new.set_keepers([0, 1, 2])
    new.set_cap(monthly=10**12, pause_watches=True)
    assert new.spending()["cap"] == {"monthly": 10**12, "pause_watches": True}
    new.set_cap()
    assert new.spending()["cap"] == {}
    assert new.account()["app"] == "acme" and len(new.keys()) == 2
    assert any(hall.applications()) and any(hall.templates())
    assert len(hall.validators()) == hall.status()["validators"]


def test_policies_are_moved_alone_and_together(dev: Any, hall: Tallyhall) -> None:
    hall.create("port_closure", [policy(dev, "moved-1"), policy(dev, "moved-2")])
    successor = hall.publish(hall.template("port_closure")["source"].replace("name: port_closure", "name: successor"))["name"]
    hall.move("moved-1", "moved-1", {"template": successor})
    assert hall.check_change({"filter": {"prefix": "moved-"}, "cancel": {}})["changed"] == ["moved-1", "moved-2"]
    found = hall.change_all({"filter": {"prefix": "moved-"}, "move": {"template": successor}})
    assert (found["changed"], found["unchanged"]) == (["moved-2"], 1)
    assert [edition["template"] for edition in hall.contract("moved-2").get("editions") or ()] == ["port_closure", successor]
    with pytest.raises(RefusedError, match="cannot be amended"):
        hall.change_all({"filter": {"template": successor}, "amend": {"params": {"place": "elsewhere"}}})
    hall.retire(successor)
    assert hall.template(successor).get("retired")


def test_the_life_of_a_policy(dev: Any, hall: Tallyhall) -> None:
    hall.create("port_closure", [policy(dev, "life")])
    hall.amend("life", "life-1", {"params": {"payout": 2000}, "until": (NOW + timedelta(30)).isoformat()})
    hall.renew("life", "life-2", {"until": (NOW + timedelta(60)).isoformat()})
    hall.watch("life", {"every": "1h"})
    assert any("life" in (watch.get("some") or ()) for watch in hall.watches())
    assert {(site["rate"], site["set_by"]) for site in hall.sites("life")} == {(250, "robots.txt")}
    hall.unwatch("life")
    hall.cancel("life", "life-3")
    assert [revision["kind"] for revision in hall.policy_history("life")] == ["create", "amend", "renew", "cancel"]

    lone = policy(dev, "swept")
    lone["params"]["place"] = "nowhere"
    hall.create("port_closure", [lone])
    hall.start_sweep("swept", "sweep-1")
    assert hall.sweep("sweep-1")["contract"] == "swept"


def test_a_webhook_is_verified(dev: Any, hall: Tallyhall) -> None:
    deliveries: queue.SimpleQueue[tuple[bytes, dict[str, str]]] = queue.SimpleQueue()

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            deliveries.put((self.rfile.read(int(self.headers["Content-Length"])), dict(self.headers)))
            self.send_response(204)
            self.end_headers()

    node, secret = dev["nodes"][0]["url"], "whsec_" + b64encode(os.urandom(24)).decode()
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{server.server_port}"
        hall.set_webhook(node, {"name": "books", "url": url, "secret": secret, "types": ["question.final"]})
        hall.decide("kessa-port", "hooked")
        body, headers = deliveries.get(timeout=120)
        assert [hook["name"] for hook in hall.webhooks(node)] == ["books"]
        hall.remove_webhook(node, "books")
        server.shutdown()

    assert isinstance(hall.verifier.webhook(body, headers, secret, dev["app"]).question, Final)
    for forged, owner in ((body + b" ", dev["app"]), (body, "another")):
        with pytest.raises(BadProofError):
            hall.verifier.webhook(forged, headers, secret, owner)


def test_one_node_proves_an_open_question_and_a_refusal(dev: Any, hall: Tallyhall) -> None:
    patient = hall.publish(SOURCE.replace("name: port_closure", "name: patient\nappeal_window: 2h"))["name"]
    hall.create(patient, [policy(dev, "patient")])
    id = hall.ask("patient", "proved").id
    for q in (hall.wait(id, "accepted"), hall.get(id)):
        assert isinstance(q, tallyhall.Open)
        assert q.reported["appealable"]
        assert "open_proof" in q.reported
    with pytest.raises(RefusedError, check=lambda refusal: refusal.proved):
        hall.get("00" * 16)
    with pytest.raises(RefusedError, check=lambda refusal: refusal.proved):
        hall.ask("no-such", "refused")


def test_a_dev_network_is_found_and_a_policys_label_is_proved(dev: Any, monkeypatch: pytest.MonkeyPatch) -> None:
    with pytest.raises(FileNotFoundError, match="no dev network is running"):
        Tallyhall.from_dev(dev["dir"] / "elsewhere")
    monkeypatch.setenv("TALLYHALL_DIR", str(dev["dir"]))
    with Tallyhall.from_dev() as hall:
        terms = policy(dev, "BW/1")
        terms["currency"], terms["metadata"] = "EUR", {"broker": "A & B"}
        hall.create("port_closure", [terms])
        asked = hall.ask("BW/1", "labelled")
        for question in hall.get(asked.id), hall.wait(asked.id):
            shown = question.reported if isinstance(question, tallyhall.Open) else vars(question)
            assert (shown["currency"], shown["policy_metadata"]) == ("EUR", {"broker": "A & B"})
        totals = hall.totals(contract="BW/1")
        assert (totals["paid"], totals["currencies"]) == (0, {"EUR": {"awarded": 1000, "paid": 1000}})


def test_a_one_off_question_is_one_call(dev: Any, hall: Tallyhall) -> None:
    sources = [site + "/port/kessa/latest" for site in dev["sites"]]
    question = '港 "{x}"\nWas the port of Kessa closed for over 48 hours?'
    final = hall.decide_one_off("once", question=question, sources=sources, answer="bool", metadata={"n": 1})
    assert (final.outcome, final.answer, final.args["question"], final.metadata) == (
        "awarded",
        {"value": True},
        question,
        {"n": 1},
    )
    assert final.quotes
    assert all(quote["url"] in sources and "53" in quote["passage"] for quote in final.quotes)
    assert hall.decide_one_off("once", metadata={"n": 1}, answer="bool", sources=sources, question=question) == final

    swapped = tallyhall.pin(sources[0], b"")
    assert swapped.endswith("#sha256=e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855")
    assert hall.decide_one_off("swapped", question=question, sources=[swapped], answer="bool").outcome == "unresolved"


def test_an_unresolved_claim_is_retried_and_ruled_on(dev: Any, hall: Tallyhall) -> None:
    key, public_key = tallyhall.generate_key()
    hall.enrol("surveyor", public_key, allowance=0)
    terms = policy(dev, "surveyed")
    terms["params"]["sites"] = [f"{site}/nothing-here" for site in dev["sites"]]
    hall.create("port_closure", [terms])
    hall.move("surveyed", "surveyed", {"adjuster": "surveyor"})
    claim = hall.decide("surveyed", "surveyed", metadata={"n": 12345678901234567890})
    retry = hall.wait(hall.retry(claim.id).id)
    assert (retry.key, retry.metadata, retry.outcome) == (f"{claim.id}/retry", claim.metadata, "unresolved")

    with connect(dev, app="surveyor", key=key) as surveyor:
        assert [q["id"] for q in surveyor.questions(to_rule=True)] == [retry.id]
        facts = {"closed": True, "began": "2025-06-01", "hours": 53}
        ruling = hall.wait(surveyor.adjust(claim.id, facts, reason="From the port's log.").id)
        assert (ruling.paid, ruling.note, ruling.metadata) == (1000, "adjusted", claim.metadata)
        assert surveyor.adjust(claim.id, facts, reason="From the port's log.").id == hall.adjustment(claim.id)["ruling"]
        hall.move("surveyed", "dated", {"loss": {"claim": claim.id, "began": "2025-06-01"}})
        assert hall.wait(surveyor.adjust(claim.id, facts).id).paid == 0
    with pytest.raises(RefusedError, match="adjuster's ruling"):
        hall.retry(ruling.id)
