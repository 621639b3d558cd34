"""The client against nodes whose replies are scripted."""

import itertools
import json
import threading
import time
from base64 import b64decode

import cbor2
import httpx
import pytest
from test_liars import FINAL, PUBLIC_KEY, UNDETERMINED, client, in_turn, sealed, served

from tallyhall import Final, ForkError, GaveUpError, RefusedError, Row
from tallyhall import openapi as api
from tallyhall.nodes import Call, Nodes
from tallyhall.signing import Kind, Request
from tallyhall.standing import Standing


def book(size: int) -> list[api.Policy]:
    return [{"id": f"p-{i}", "params": {}} for i in range(size)]


def test_a_final_result_names_the_link_that_was_not_read() -> None:
    statement = cbor2.loads(b64decode(FINAL["proof"]["statement"]))
    statement[2][4] = reason = "http://a.example/correction could not be read"
    reply = httpx.Response(200, json={"status": "final", "proof": sealed(7, statement)})
    result = client(in_turn(reply), public_key=PUBLIC_KEY).wait(FINAL["id"])
    assert isinstance(result, Final)
    assert result.reason == reason


def test_a_malformed_problem_is_no_refusal() -> None:
    lie = httpx.Response(404, json={"code": [[]]})
    assert client(in_turn(lie, httpx.Response(200, json={"id": "p"})), 1).contract("p")["id"] == "p"


def test_a_lot_that_is_too_much_for_one_request_is_halved() -> None:
    def check(request: httpx.Request) -> httpx.Response:
        ids = [policy["id"] for policy in json.loads(request.content)["contracts"]]
        if len(ids) > 30:
            return httpx.Response(422, json={"code": "invalid", "detail": "contracts: send at most 30"})
        refused = [{"index": i, "problem": {"status": 422}} for i, id in enumerate(ids) if id == "p-77"]
        return httpx.Response(200, json={"refused": refused})

    assert list(client(check).check_policies("t", book(100))) == [77]


def test_a_books_first_lot_goes_alone_since_the_link_may_be_slow() -> None:
    sent = set()

    def refuse(request: httpx.Request) -> httpx.Response:
        sent.add(request.content)
        return httpx.Response(404)

    with pytest.raises(RefusedError):
        client(refuse).check_policies("t", book(40_000))
    assert len(sent) == 1


def test_a_change_of_many_ignores_no_list_of_ids() -> None:
    hall = client(in_turn(httpx.Response(200, json={"changed": [], "proposed": [], "refused": [], "unchanged": 0})))
    with pytest.raises(ValueError, match="contracts"):
        hall.change_all({"contracts": ["p"], "filter": {"template": "t"}, "cancel": {}})


def test_one_nodes_old_receipt_does_not_pass_for_a_write() -> None:
    taken = Request(Kind.CANCEL, "acme_mutual", "k", "policy", "{}")
    old = httpx.Response(200, json={"receipt": {"proof": sealed(7, {1: taken.digest, 11: 1})}})
    with pytest.raises(GaveUpError):
        client(in_turn(old, httpx.Response(503)), 4, public_key=PUBLIC_KEY, timeout=1).cancel("policy", "k")


def test_a_fork_that_the_nodes_excuse_stops_no_client() -> None:
    statement = cbor2.loads(b64decode(FINAL["proof"]["statement"]))
    lost, kept = sealed(7, statement), sealed(8, statement | {6: 10**14 + 1})

    def node(request: httpx.Request) -> httpx.Response:
        proof = lost if request.url.host == "n0" else kept
        return httpx.Response(422 if request.url.path == "/v1/forks" else 200, json={"status": "final", "proof": proof})

    hall = client(node, 4, public_key=PUBLIC_KEY)
    result = hall.verifier.result(kept)
    assert all(hall.get(FINAL["id"]) == result for _ in range(60))


def test_a_read_takes_no_lost_result_from_one_node() -> None:
    hall = client(in_turn(httpx.Response(200, json=FINAL), httpx.Response(404)), 4)
    with pytest.raises(RefusedError):
        hall.get(FINAL["id"])


@pytest.mark.parametrize("padding", ["a" * (2 << 20), [0] * 100_000], ids=["bytes", "values"])
def test_a_reply_is_bounded_by_its_route(padding: object) -> None:
    long = httpx.Response(200, json={**FINAL, "padding": padding})
    with pytest.raises(RefusedError):
        client(in_turn(long, httpx.Response(404)), 1).get(FINAL["id"])
    assert client(in_turn(long), 1).record(FINAL["id"])["id"] == FINAL["id"]


@pytest.mark.parametrize("listed", [(7,), ()])
def test_a_stream_takes_no_lost_result_from_one_node(listed: tuple[int, ...]) -> None:
    streams = in_turn(served({"question": FINAL}), served({"question": UNDETERMINED}))

    def node(request: httpx.Request) -> httpx.Response:
        if request.url.path == "/v1/events":
            return streams(request)
        return httpx.Response(200, json=UNDETERMINED) if UNDETERMINED["id"] in request.url.path else httpx.Response(404)

    assert next(client(node, 4, listed).events()).id == "7"


@pytest.mark.parametrize("status", [200, 503])
def test_busy_nodes_do_not_speak_for_one_that_has_yet_to_reply(status: int) -> None:
    asked, refused_twice = itertools.count(1), threading.Event()

    def reply(request: httpx.Request) -> httpx.Response:
        if (nth := next(asked)) == 3:
            refused_twice.set()
        if nth > 1:
            return httpx.Response(429)
        refused_twice.wait()
        time.sleep(0.3)
        return httpx.Response(status, json={})

    nodes = Nodes([f"http://127.0.0.1/{i}" for i in range(4)], 0.05, httpx.Client(transport=httpx.MockTransport(reply)))
    try:
        got = nodes.anywhere(Call("GET", "", lambda reply, node: 200), time.monotonic() + 60)
    except RefusedError as error:
        got = error.status
    assert got == (200 if status == 200 else 429)


@pytest.mark.parametrize("result", [FINAL, UNDETERMINED], ids=["final", "undetermined"])
def test_a_listed_result_that_is_read_again_is_as_it_was_sealed(result: api.Question) -> None:
    forged = {**result, "paid": 999999, "key": "another"}
    pages = in_turn(httpx.Response(200, json={"questions": [forged]}), httpx.Response(200, json={}))
    hall = client(lambda r: pages(r) if r.url.path == "/v1/questions" else httpx.Response(200, json=forged), 4, patience=60)
    assert list(hall.questions()) == [result]


@pytest.mark.parametrize("scope", [{"app": "other", "key": "01" * 32}, {}], ids=["a stranger's", "another contract's"])
def test_a_result_that_was_not_asked_for_is_in_no_list_or_events(scope: dict[str, str]) -> None:
    notice = {"id": "0-1-0", "type": "question.parked", "at": FINAL["asked_at"]}
    pending = {name: value for name, value in FINAL.items() if name not in ("proof", "outcome")} | {
        "status": "pending",
        "paid": 0,
    }
    routes = {
        "/v1/events": in_turn(served({"question": FINAL}), served(notice | {"question": pending})),
        "/v1/questions": in_turn(httpx.Response(200, json={"questions": [FINAL]}), httpx.Response(200, json={})),
        "/v1/questions/" + FINAL["id"]: in_turn(httpx.Response(200, json=FINAL)),
    }
    hall, contract = client(lambda r: routes[r.url.path](r), 4, (), patience=60, **scope), "" if scope else "ours"
    assert next(hall.events(contract=contract)).id == notice["id"]
    assert not list(hall.questions(contract=contract))


def test_a_fork_is_reported_in_its_plain_spelling_until_it_is_excused(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("tallyhall.nodes.REPORT_EVERY", 0, raising=False)
    statement = cbor2.loads(b64decode(FINAL["proof"]["statement"]))
    lost, kept = sealed(7, statement), sealed(8, statement | {6: 10**14 + 1})
    reports, reads = in_turn(httpx.Response(503), httpx.Response(422)), in_turn(httpx.Response(200, json=FINAL | {"proof": kept}))
    hall = client(lambda r: reports(r) if r.url.path == "/v1/forks" else reads(r), 1, public_key=PUBLIC_KEY)
    hall.verifier.result(lost | {"padding": "a" * 300_000, "index": False, "path": 0})
    with pytest.raises(ForkError) as fork:
        hall.get(FINAL["id"])
    assert json.dumps(fork.value.evidence["one"], sort_keys=True) == json.dumps(lost, sort_keys=True)
    assert hall.wait(FINAL["id"]).seq == 10**14 + 1


def test_old_pages_bear_out_no_result(monkeypatch: pytest.MonkeyPatch) -> None:
    hall = client(in_turn(), 4, patience=600)
    standing, result = Standing(hall._session, {}), hall.verifier.result(FINAL["proof"])
    standing.confirm(result, "0")
    hall._session.nodes.http = client(in_turn(httpx.Response(404)), 4, ())._session.nodes.http
    later = time.time() + 60
    monkeypatch.setattr(time, "time", lambda: later)
    with pytest.raises(LookupError):
        standing.confirm(result, "7")


@pytest.mark.parametrize("contract", [None, 7, "\ud800"])
def test_a_mistyped_row_fails_no_other(contract: str) -> None:
    hall = client(in_turn(httpx.Response(200, json={"results": [{"problem": {"status": 404}}]})), 1)
    bad, sent = hall.ask_all([Row(contract, "a"), Row("kessa", "b")])
    assert isinstance(bad, TypeError | ValueError)
    assert isinstance(sent, RefusedError)


def test_a_row_that_is_nested_too_deep_fails_no_other() -> None:
    deep: list[object] = []
    for _ in range(1_000_000):
        deep = [deep]
    hall = client(in_turn(httpx.Response(200, json={"results": [{"problem": {"status": 404}}]})), 1)
    rows = [Row("kessa", "a", args={"x": deep}), Row("kessa", "b", metadata={"x": deep}), Row("kessa", "c")]
    args, metadata, sent = hall.ask_all(rows)
    assert isinstance(args, ValueError)
    assert isinstance(metadata, ValueError)
    assert isinstance(sent, RefusedError)


@pytest.mark.parametrize(("timeout", "waits"), [(None, 4), (120, 1)])
def test_only_silence_or_a_given_timeout_ends_a_wait(monkeypatch: pytest.MonkeyPatch, timeout: float | None, waits: int) -> None:
    pending = {name: value for name, value in FINAL.items() if name not in ("proof", "outcome")} | {
        "status": "pending",
        "paid": 0,
    }
    spans = itertools.count()

    def time_runs_out(_nodes: Nodes, call: Call[object], _deadline: float) -> None:
        if next(spans) < 3:
            call.believe(pending, "n0")
        raise GaveUpError

    monkeypatch.setattr(Nodes, "anywhere", time_runs_out)
    with pytest.raises(GaveUpError):
        client(in_turn()).wait(FINAL["id"], timeout=timeout)
    assert next(spans) == waits


def test_an_appeal_that_meets_busy_nodes_waits_for_no_silent_one() -> None:
    asked, over = itertools.count(1), threading.Event()

    def reply(request: httpx.Request) -> httpx.Response:
        if next(asked) == 1:
            over.wait(60)
        return httpx.Response(429)

    nodes = Nodes([f"http://127.0.0.1/{i}" for i in range(4)], 0.05, httpx.Client(transport=httpx.MockTransport(reply)))
    with pytest.raises(RefusedError):
        nodes.anywhere(Call("GET", "", lambda reply, node: 200, urgent=True), time.monotonic() + 15)
    over.set()


def test_a_write_is_signed_past_the_logs_date_only_if_that_is_sealed() -> None:
    date, expiries = int(time.time() + 3600) * 1000, []
    proof = sealed(7, {15: [date, 0, 0, 0]})
    forged = sealed(7, {15: [2 * date, 0, 0, 0]}) | {"signature": proof["signature"]}

    def node(request: httpx.Request) -> httpx.Response:
        expiries.append(int(request.headers["Tallyhall-Until"]))
        if expiries[-1] > date:
            return httpx.Response(404, json={"code": "not_found"})
        return httpx.Response(503, json={"date_proof": forged if len(expiries) == 1 else proof})

    with pytest.raises(RefusedError, match="404"):
        client(node, public_key=PUBLIC_KEY).appeal("00" * 32, "key")
    assert max(expiries) == date + 10_000


def test_rows_are_not_taken_for_a_change_by_filter() -> None:
    checked = {"changed": [], "proposed": [], "renewed": ["a"], "unchanged": 0, "refused": []}
    hall = client(lambda request: httpx.Response(200, json=checked))
    for call in (hall.check_change, hall.change_all):
        with pytest.raises(ValueError, match="rows"):
            call({"filter": {"template": "port"}, "rows": [{"id": "a", "params": {}}]})
