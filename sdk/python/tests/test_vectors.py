"""Every SDK passes these same vectors."""

import json
from datetime import datetime
from typing import Any

import pytest
from conftest import ROOT

from tallyhall import BadProofError, Tallyhall, Verifier, question_id, template_digest, terms_digest
from tallyhall.signing import Kind, Request, Signer, text_hash

VECTORS = json.loads((ROOT / "docs/vectors.json").read_text(encoding="utf-8"))
SIGNER = Signer.of_token(VECTORS["network"], VECTORS["tokens"][0]["token"])


def verifier() -> Verifier:
    return Verifier(VECTORS["network"], VECTORS["public_key"])


def request_in(v: dict[str, Any]) -> Request:
    parts = {name: v[name] for name in ("key", "subject", "body", "metadata", "links", "text_hash", "overturns") if v.get(name)}
    return Request(Kind[v["kind"].upper()], v["app"], **parts)


@pytest.mark.parametrize("v", VECTORS["tokens"])
def test_tokens(v: Any) -> None:
    signer = Signer.of_token(VECTORS["network"], v["token"])
    assert (signer.app, signer.public_key) == (v["app"], v["public_key"])


@pytest.mark.parametrize("v", VECTORS["requests"])
def test_requests(v: Any) -> None:
    request = request_in(v)
    if v.get("text"):
        assert SIGNER.salt(request.kind, request.key, request.subject) == v["salt"]
        assert text_hash(v["text"], v["salt"]) == v["text_hash"]
    if v.get("question_id"):
        assert question_id(v["app"], v["key"]) == v["question_id"]
    assert (request.digest.hex(), SIGNER.sign(request, v["until"]).signature) == (v["digest"], v["signature"])


def test_a_bundle() -> None:
    v = VECTORS["bundle"]
    assert SIGNER.sign_bundle([bytes.fromhex(digest) for digest in v["requests"]], v["until"]).signature == v["signature"]


@pytest.mark.parametrize("v", VECTORS["calls"])
def test_calls(v: Any) -> None:
    assert SIGNER.call(v["method"], v["target"], v["body"], v["time"])["Tallyhall-Signature"] == v["signature"]


def test_digests_of_terms() -> None:
    v = VECTORS["terms"]
    assert template_digest(v["source"]) == v["template_digest"]
    assert terms_digest(v["source"], json.loads(v["params"])) == v["terms_digest"]


@pytest.mark.parametrize("v", VECTORS["receipts"])
def test_receipts(v: Any) -> None:
    proved = verifier().receipt(v["proof"], request_in(v))
    assert (proved.template, proved.terms) == (v.get("template", ""), v.get("terms", ""))
    with pytest.raises(BadProofError):
        verifier().receipt(v["proof"], request_in(v | {"key": "another"}))


def test_a_receipt_gives_a_status_only_for_its_own_signature() -> None:
    v, until = VECTORS["receipts"][0], VECTORS["requests"][0]["until"]
    receipt = verifier().receipt(v["proof"], request_in(v))
    assert (verifier().status_in(receipt, until), verifier().status_in(receipt, until + 1)) == ("pending", None)


@pytest.mark.parametrize("v", VECTORS["results"])
def test_results(v: Any) -> None:
    proved = {"paid": 0, "award": 0, "disputed": False} | vars(verifier().result(v["question"]["proof"]))
    for name, want in (v["question"] | {"seq": v["seq"], "previous": v["previous"]}).items():
        got: object = proved[name]
        assert got == (datetime.fromisoformat(want) if isinstance(got, datetime) else want), name


@pytest.mark.parametrize("v", VECTORS["outcomes"], ids=lambda v: v["key"])
def test_an_outcome_follows_from_the_proof_whatever_a_node_says(v: Any) -> None:
    lie = v | {"outcome": "awarded" if v["outcome"] == "denied" else "denied"}
    assert vars(verifier().question(lie))["outcome"] == v["outcome"]


def test_an_open_question_has_no_outcome() -> None:
    with pytest.raises(BadProofError):
        verifier().question(VECTORS["open"][1] | {"outcome": "denied"})


@pytest.mark.parametrize("v", VECTORS["false_proofs"], ids=lambda v: v["why"])
def test_false_proofs(v: Any) -> None:
    with pytest.raises(BadProofError):
        verifier().result(v["proof"])


@pytest.mark.parametrize("key", VECTORS["false_public_keys"])
def test_false_public_keys(key: str) -> None:
    with pytest.raises(ValueError):
        Verifier(VECTORS["network"], key)


def test_a_client_refuses_another_applications_token() -> None:
    with pytest.raises(ValueError, match="not rival's"):
        Tallyhall(
            ["http://127.0.0.1:1"],
            network=VECTORS["network"],
            public_key=VECTORS["public_key"],
            token=VECTORS["tokens"][0]["token"],
            app="rival",
        )


def test_words_that_are_too_long_have_no_hash_that_the_log_would_take() -> None:
    assert [len(text_hash("🌊" * n, "00" * 16)) for n in (2048, 2049)] == [64, 2]


@pytest.mark.parametrize("q", VECTORS["open"])
def test_an_open_question_is_read_from_its_proof(q: Any) -> None:
    challenge, proof = bytes.fromhex(VECTORS["challenge"]), q["open_proof"]
    assert verifier().open(q | {"status": "accepted", "award": 999, "windows": {}, "note": "x"}, challenge) == q
    with pytest.raises(BadProofError):
        verifier().open(q, bytes(16))
    for lie in ({"since": proof["time"]}, {"time": proof["since"]}, {"entry": proof["time"]}):
        with pytest.raises(BadProofError):
            verifier().open(q | {"open_proof": proof | lie}, challenge)


def test_a_refusal_is_proved_only_for_its_own_signature_and_code() -> None:
    request, signature, problem = request_in(VECTORS["requests"][0]), VECTORS["refused"]["of"], VECTORS["refused"]["problem"]
    assert verifier().refusal(request, signature, problem)
    for other, told in (("00" * 64, problem), (signature, problem | {"code": "forbidden"})):
        with pytest.raises(BadProofError):
            verifier().refusal(request, other, told)


def test_a_question_is_proved_unknown_only_to_its_own_reader() -> None:
    id, challenge, problem = VECTORS["unknown"]["of"], bytes.fromhex(VECTORS["challenge"]), VECTORS["unknown"]["problem"]
    assert verifier().unknown(id, challenge, problem)
    for other, chosen in (("00" * 16, challenge), (id, bytes(16))):
        with pytest.raises(BadProofError):
            verifier().unknown(other, chosen, problem)
