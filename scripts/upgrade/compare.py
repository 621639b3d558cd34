"""compare.py OLD NEW [SEED]: gives one random book and its claims to two networks, and compares what each policy is paid.

One is founded on NEW. The other is founded on OLD, and upgraded after half of the claims, with some answers still in their windows.
If both had paid a policy alike until then, they must go on to, unless the upgraded one shows that it needs a move.
"""

import json
import os
import random
import sys
import tempfile
import time
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from network import Json, Network, each

POLICIES, SHOCKS, APART = 240, 12, 3  # A shock comes every 3 s, and those within 7 s are one incident.

TEMPLATE = """
params: {payout: {type: int, min: 0}, cover: {type: int, min: 0}, excess: {type: int, min: 0}}
args: {shock: int}
sources:
  - data: '"http://agency.example/shocks.json"'
    format: json
    select: $.shocks[*]
    row: {shock: {type: int, at: shock}, size: {type: int, at: size}, time: {type: time, at: time}}
    where: row.shock == args.shock
    answer: {size: 'rows[0].size', began: 'rows[0].time'}
quorum: authority
answer: {size: int, began: time}
equivalence: {size: exact, began: exact}
incident: {began: began, within: 7s}
award: answer.size * params.payout
state: {total: {type: int, initial: 0}, losses: {type: int, initial: 0}, left: {type: int, initial: params.cover}}
settle:
  state: {total: state.total + paid, losses: state.losses + award, left: state.left - paid}
"""
WAYS_TO_PAY = {
    "whole": "",
    "limit": "math.least(award, math.greatest(params.cover - state.total, 0))",
    "rest": "math.least(award, math.greatest(state.left, 0))",
    "excess": "math.greatest(award - params.excess, 0)",
    "aggregate": "math.least(award, math.greatest(state.losses + award - params.excess, 0))",
}
HOW_OFTEN = {"incident": "", "always": "pays: every_time\n"}
VALUES = {"payout": [100, 300], "cover": [100, 900, 5000], "excess": [50, 400]}
WINDOWS = {"quick": "5s", "slow": "100s"}


def moment(unix: float) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(unix))


def templates() -> dict[str, str]:
    return {
        f"{way}_{often}_{pace}": f"name: {way}_{often}_{pace}\nappeal_window: {window}\n{pays}{TEMPLATE}" + (f"  pay: '{pay}'\n" if pay else "")
        for way, pay in WAYS_TO_PAY.items()
        for often, pays in HOW_OFTEN.items()
        for pace, window in WINDOWS.items()
        if (way, often) != ("rest", "incident")  # A new network refuses that, and pays: once with an incident.
    }


@dataclass
class Life:
    """A policy, the changes that are booked on it, and the shocks that are claimed before the upgrade and after."""

    policy: Json
    changes: list[tuple[str, Json]]
    before: list[int]
    after: list[int]


def draw_life(dice: random.Random, id: str, start: int) -> Life:
    def params(names: Iterable[str]) -> Json:
        return {name: dice.choice(VALUES[name]) for name in names}

    template = dice.choice(sorted(templates()))
    edges = [moment(start + APART * i - 1) for i in sorted(dice.sample(range(1, SHOCKS), 3))]
    policy = {"id": id, "template": template, "params": params(VALUES), "cover": {"from": moment(start - 3600), "until": edges[1]}}
    changes: list[tuple[str, Json]] = [("amendments", {"from": edges[0]})] * dice.randrange(2)
    changes += [("renewals", {"until": "2100-01-01T00:00:00Z"}), ("amendments", {"from": edges[2]})][: dice.randrange(3)]
    amendable = ["payout"] if "rest" in template else ["payout", "cover"]
    changes = [(kind, body | {"params": params(VALUES if kind == "renewals" else [dice.choice(amendable)])}) for kind, body in changes]
    shocks = dice.choices(range(SHOCKS), k=12)
    return Life(policy, changes, shocks[:5], shocks[5:])


def call(net: Network, path: str, body: Json | None = None, key: str = "") -> Json:
    while (reply := net.send(path, body, key))[0] in (429, 503):
        time.sleep(1)
    assert reply[0] // 100 == 2, (path, body, reply)
    return reply[1]


def wait(net: Network, question: Json, status: str) -> Json:
    while question["status"] not in (status, "final", "undetermined"):
        question = call(net, f"/v1/questions/{question['id']}?wait={status}&timeout=20s")
    return question


def play(folder: Path, programs: list[str], lives: list[Life], start: int) -> list[Json]:
    """Returns each policy as it ends up, with its results. The network is upgraded if there is a second program."""

    def insure(life: Life) -> None:
        call(net, "/v1/contracts", life.policy)
        for i, (kind, body) in enumerate(life.changes):
            call(net, f"/v1/contracts/{life.policy['id']}/{kind}", body, f"{life.policy['id']}-{i}")

    def claim(life: Life, when: str) -> list[Json]:
        id, asked = life.policy["id"], []
        for i, shock in enumerate(getattr(life, when)):
            asked.append(wait(net, call(net, f"/v1/contracts/{id}/questions", {"args": {"shock": shock}}, f"{id}-{when}-{i}"), "accepted"))
        return asked

    pages, net = folder.parent / "pages", Network(folder)
    folder.mkdir()
    try:
        net.open(programs[0], "--pages", pages)
        for source in templates().values():
            call(net, "/v1/templates", {"source": source})
        each(insure, lives)
        time.sleep(max(0, start + APART * SHOCKS + 2 - time.time()))
        before = each(lambda life: claim(life, "before"), lives)
        if len(programs) > 1:
            net.close()
            net.open(programs[1], "--pages", pages, "--upgrade-from", programs[0])
        after = each(lambda life: claim(life, "after"), lives)
        results = each(lambda pair: [wait(net, q, "final") for q in pair[0] + pair[1]], zip(before, after, strict=True))
        return [call(net, f"/v1/contracts/{life.policy['id']}") | {"results": got} for life, got in zip(lives, results, strict=True)]
    except BaseException:
        print((folder / "commands.log").read_text()[-2000:])
        raise
    finally:
        net.close()


def compare(life: Life, upgraded: Json, founded: Json) -> str:
    got, want = ([q["paid"] for q in policy["results"]] for policy in (upgraded, founded))
    stop = len(life.before)
    if upgraded.get("needs_move"):
        verdict = "needs a move" if all(q.get("cause") == "needs_move" for q in upgraded["results"][stop:]) else "WRONG"
    elif got == want:
        verdict = "alike"
    else:
        verdict = "WRONG" if got[:stop] == want[:stop] else "paid otherwise before"
    if verdict not in ("alike", "needs a move"):
        print(f"{verdict}: {life}\n  upgraded {got}, and owed {upgraded.get('owed', 0)}\n  founded  {want}")
    return verdict


def main(old: str, new: str, seed: int) -> int:
    dice, start = random.Random(seed), int(time.time()) + 75
    shocks = [{"shock": i, "size": dice.randint(1, 9), "time": moment(start + APART * i)} for i in range(SHOCKS)]
    lives = [draw_life(dice, f"p{i}", start) for i in range(POLICIES)]
    print(f"From {moment(start)}, the shocks have the sizes", [shock["size"] for shock in shocks])
    with tempfile.TemporaryDirectory() as folder:
        feed = Path(folder, "pages/agency.example/shocks.json")
        feed.parent.mkdir(parents=True)
        feed.write_text(json.dumps({"shocks": shocks}))
        books = each(lambda programs: play(Path(folder, str(len(programs))), programs, lives, start), [[old, new], [new]])
    verdicts = [compare(*row) for row in zip(lives, *books, strict=True)]
    print({verdict: verdicts.count(verdict) for verdict in sorted(set(verdicts))})
    return int("WRONG" in verdicts)


if __name__ == "__main__":
    sys.exit(main(os.path.abspath(sys.argv[1]), os.path.abspath(sys.argv[2]), int(sys.argv[3]) if len(sys.argv) > 3 else 1))
