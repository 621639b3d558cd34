"""Each find is a generator. It yields once its policies are made, and again once it has acted. It is then sent the rescue's output."""

import time

from kit.recoveries import brief, say, until, within
from kit.rescue import claims, doom, found, gauge, rescue, river


def sums(net, policy):
    return [(q["key"], q["status"], q.get("paid")) for q in claims(net, policy)]


def swept_again(net, control):
    for version in 1, 2:
        net.publish(gauge("flood", f"version: {version}\npays: every_time\nappeal_window: {version}s"))
    net.insure("moved", "flood", river(net, "a", 6))
    net.insure("still", "flood", river(net, "a", 6))
    yield
    net.call("/v1/contracts/moved/sweeps", {"args": {}}, "storm")
    until(lambda: all([s[1:] for s in sums(net, p)] == [("final", 1000)] for p in ("moved", "still")), 20, "for the sweep")
    assert net.call("/v1/sweeps/storm")["done"]
    if not control:
        net.call("/v1/contracts/moved/moves", {"template": "flood@2"})
    net.insure("later", "flood", river(net, "b" if control else "a", 6))
    yield
    until(lambda: net.call("/v1/sweeps/storm")["done"], 30)
    time.sleep(3)
    within(20, lambda: all(s[1] == "final" for p in ("moved", "still", "later") for s in sums(net, p)))
    got = {p: sums(net, p) for p in ("moved", "still", "later")}
    paid = {p: sum(s[2] or 0 for s in all_) for p, all_ in got.items()}
    yield paid != {"moved": 1000, "still": 1000, "later": 0}, f"one finished sweep had paid 1000, 1000 and 0; after the rescue the claims are {got}"


def appeal_dropped(net, control):
    net.publish(gauge("slow", "pays: once\nappeal_window: 2h"))
    for id in "swept", "watched", "own":
        net.insure(id, "slow", river(net, id, 6))
    yield
    if control:
        for id in "swept", "watched":
            net.ask(id, wait=None)
    else:
        net.call("/v1/contracts/swept/sweeps", {"args": {}}, "flood")
        net.call("/v1/contracts/watched/watch", {"every": "5s"})
    net.ask("own", wait=None)
    ids = {p: until(lambda: [q for q in claims(net, p) if q["status"] == "accepted"], 25)[0]["id"] for p in ("swept", "watched", "own")}
    for id in ids.values():
        assert net.send(f"/v1/questions/{id}/appeals", {}, "appeal-" + id)[0] == 202
    said = yield
    time.sleep(12)
    got = {}
    for p, id in ids.items():
        code, q = net.send(f"/v1/questions/{id}")
        kept = code == 200 and bool(net.call(f"/v1/questions/{id}/record").get("appeals"))
        got[p] = {"read": code, "appeal kept": kept, "listed": id in said, "claims": [(q["id"] == id, q["status"], q.get("award")) for q in claims(net, p)]}
    yield any(not g["appeal kept"] and not g["listed"] for g in got.values()), f"three appeals got 202; after the rescue: {got}"


def play(*finds):
    def test(net, control):
        found(net)
        runs = [find(net, control) for find in finds]
        for run in runs:
            next(run)
        doom(net)
        for run in runs:
            next(run)
        say("acted")
        said = rescue(net)
        verdicts = [run.send(said) for run in runs]
        return any(bad for bad, _ in verdicts), "\n".join(saw for _, saw in verdicts)

    return test
