from tallyhall.respell import is_in_bounds, respelled


def test_an_old_claim_is_made_fit_to_send() -> None:
    assert respelled({"a\ud83c": ["\U0001f30a\ud83cb", 10**20]}) == {"a\ufffd": ["\U0001f30a\ufffdb", 10**20]}
    assert is_in_bounds({"a": [9e307]})
    assert not is_in_bounds({"a": [1e308]})
