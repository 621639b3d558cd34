"""specimen.py PROGRAM FILE: fills a network of a release under load, stops it quietly, and saves it for e2e/upgrade_test.go.

FILE is a .tar.gz with each validator's own files, the databases of the first, and book.json, which says what clients were told.
In later-log/ it has the log again, after a token was revoked, unless the network was closed.
Its keys serve nothing else. It takes a little over two minutes.
"""

import base64
import http.server
import json
import re
import sys
import tarfile
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path

from network import Json, Network, each, web

STOCK_PAY = "math.least(award, math.greatest(params.cover - state.paid_so_far, 0))"
INCIDENT = "incident: {began: began, within: 72h}"
AGGREGATE = "math.least(award, math.greatest(state.losses + award - 150, 0))"  # a deductible of 150 on all losses together
FAR = "2100-01-01T00:00:00Z"


class Receiver(http.server.BaseHTTPRequestHandler):
    heard: set[str] = set()

    def do_POST(self) -> None:
        event = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        self.heard.add(event["data"].get("question", {}).get("id"))
        self.send_response_only(204)
        self.end_headers()


class Book:
    """What a network has been given, and what it must still say after an upgrade."""

    slow_window = "75s"

    def __init__(self, net: Network) -> None:
        self.net, self.tokens = net, {"demo": net.info["token"], "holder": net.info["claimant_token"]}
        self.owners = {"kessa-port": "demo"}
        self.ended: list[Json] = []
        self.open: dict[str, Json] = {}
        self.quarantined: list[str] = []
        self.has_moves = " move " in net.run("contract", "--help")  # Such a release refuses the templates that need one.

    def publish(self, name: str, base: str, *edits: tuple[str, str], more: str = "") -> None:
        source = self.net.call(f"/v1/templates/{base}")["source"].replace(f"name: {base}", f"name: {name}")
        for old, new in edits:
            assert old in source
            source = source.replace(old, new)
        self.net.call("/v1/templates", {"source": f"{source}\n{more}\n"})

    def insure(self, id: str, template: str = "port_closure", app: str = "demo", params: Json | None = None, **more: object) -> None:
        terms = {"sites": self.net.info["sites"], "place": "kessa", "payout": 100, "cover": 250} | (params or {})
        if "covered" not in terms:
            terms.setdefault("threshold_hours", 48)
        policy = {"template": template, "id": id, "params": terms, "cover": {"from": "2025-01-01T00:00:00Z", "until": FAR}}
        self.net.call("/v1/contracts", policy | more, token=self.tokens[app])
        self.owners[id] = app

    def ask(self, policy: str, key: str, wait: str, app: str = "demo", **body: object) -> Json:
        asked: Json = {"app": app, "policy": policy, "key": key, "body": {"args": {}} | body}
        asked["id"] = self.net.call(f"/v1/contracts/{policy}/questions", asked["body"], key, self.tokens[app])["id"]
        if wait:
            assert self.net.call(f"/v1/questions/{asked['id']}?wait={wait}", token=self.tokens[app])["status"] == wait, key
        if wait == "final":
            self.ended.append(asked)
        else:
            self.open[key] = asked
        return asked

    def appeal(self, key: str) -> None:
        body = {"reason": "It was shorter."} | ({"overturns": 0} if self.net.rules > 1 else {})
        self.net.call(f"/v1/questions/{self.open[key]['id']}/appeals", body, f"appeal-{key}")

    def contest(self, policy: str) -> None:
        """Leaves a result that was appealed."""
        self.insure(policy)
        self.ask(policy, policy, "accepted", statement="It was long.")
        self.appeal(policy)
        self.ask(policy, self.open.pop(policy)["key"], "final", statement="It was long.")

    def report(self, place: str, incident: str, began: str, section: str = "port", **facts: object) -> None:
        self.to_world("/stories", {"place": place, "incident": incident, "began": began, "section": section, "facts": facts})

    def to_world(self, path: str, body: Json) -> None:
        web.open(self.net.info["world"] + path, json.dumps(body).encode()).close()

    def set_up(self) -> None:
        net, here = self.net, ["--dir", self.net.folder]
        net.run("app", "enrol", "acme", net.run("app", "keygen", "acme.key"), *here)
        for name, flags in {"acme": ["--scope", "read,ask,appeal,manage", "--app", "acme", "--key-file", "acme.key"], "desk": [], "revoked": []}.items():
            self.tokens[name] = re.findall(r"th_\S+", net.run("token", "create", name, "--expires", 0, *flags, *here))[0]
        net.run("token", "revoke", "revoked", *here)
        net.call("/v1/account/cap", {"monthly": 10**12}, "cap", self.tokens["acme"])
        net.call("/v1/account/keepers", {"keepers": [0, 1, 2]}, "keepers")
        receiver = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Receiver)
        threading.Thread(target=receiver.serve_forever, daemon=True).start()
        secret = "whsec_" + base64.b64encode(bytes(32)).decode()
        net.call("/v1/webhooks", {"name": "books", "url": f"http://127.0.0.1:{receiver.server_port}/", "types": ["question.final"], "secret": secret})

        self.publish("slow", "port_closure", more=f"appeal_window: {self.slow_window}")
        self.publish("lasting", "port_closure", more="appeal_window: 90d")
        if not self.has_moves:
            self.publish("deductible", "port_closure", (STOCK_PAY, "math.greatest(award - params.cover / 25, 0)"))
        else:
            self.publish("deductible", "port_closure")
        reads_text = [] if self.has_moves else [("answer.category in params.covered", "size(answer.cause) > 3")]
        self.publish("reads_text", "outage_cause", *reads_text, more="appeal_window: 90d")
        for month in 1, 2, 3, 4:
            self.report("brill", f"storm{month}", f"2025-0{month}-10T06:00:00Z", hours=70)
        self.report("mail", "latest", "2025-03-01T06:00:00Z", "outage", cause="a severed fibre cable")
        each(lambda i: self.insure(f"p{i}", params={"threshold_hours": 60 if i % 4 == 3 else 48}), range(12))
        each(self.insure, ["pending", "appealed", "cancelled"])
        if net.rules == 1:
            self.publish("sole", "port_closure", (INCIDENT, "pays: once"))
            self.insure("sole", "sole")
            self.publish("by_day", "port_closure", ("began: {type: time", "began: {type: date"), ("began: {within: 12h}", "began: exact"))
            self.insure("by-day", "by_day", params={"place": "brill"})
        self.insure("acme-1", app="acme", askers=["demo"])
        self.insure("watched", watch={"every": "5s"})
        self.insure("watched-calm", params={"place": "calm"}, watch={"every": "5s"})
        self.insure("slow", "slow")
        self.insure("lasting", "lasting")
        for id, template in ("limited", "port_closure"), ("renewed", "port_closure"), ("deductible", "deductible"):
            self.insure(id, template, params={"place": "brill"})
        for id, template in ("outage", "outage_cause"), ("reads-text", "reads_text"):
            self.insure(id, template, params={"place": "mail", "covered": ["network"]})

    def claim(self) -> None:
        net = self.net

        def storms(policy: str) -> None:
            for storm in "storm1", "storm2":
                self.ask(policy, f"{policy}-{storm}", "final", args={"incident": storm})

        def load(i: int) -> None:
            time.sleep(i % 32 / 20)
            more: Json = {"statement": f"words {i}", "metadata": {"n": i}} if i % 10 == 1 else {}
            self.ask(f"p{i % 12}", f"k{i}", "final", **more)

        def change() -> None:
            charter = re.findall("[0-9a-f]{64}", net.run("change", "propose", "next", "--dir", net.home(0), "--reshare", "--set", "max_appeals=3"))[0]
            each(lambda v: net.run("change", "join", "next", "--dir", net.home(v), "--charter", charter), net.up)

        each(lambda do: do(), [
            change,
            lambda: each(load, range(128)),
            lambda: each(storms, ["limited", "renewed", "deductible"]),
            lambda: self.ask("kessa-port", "held", "final", "holder"),
            lambda: self.ask("acme-1", "theirs", "final", "acme"),
            lambda: self.ask("outage", "outage", "final"),
            lambda: net.call("/v1/contracts/acme-1/sweeps", {"args": {}}, "sweep", self.tokens["acme"]),
        ])
        if net.rules == 1:
            storms("by-day")
            self.ask("sole", "sole", "final")
            self.contest("disputed")
        net.call("/v1/contracts/limited/amendments", {"params": {"cover": 1000}}, "raise")
        net.call("/v1/contracts/deductible/amendments", {"params": {"cover": 500}}, "deduct")
        net.call("/v1/contracts/renewed/renewals", {"until": "2101-01-01T00:00:00Z", "params": {"payout": 120}}, "renew")
        net.call("/v1/contracts/cancelled/cancellations", {}, "cancel")
        net.call(f"/v1/questions/{next(q['id'] for q in self.ended if q['key'] == 'k11')}/erasures", {}, "erase")

    def move(self) -> None:
        """Leaves a policy that has been paid under each of two editions, and a move that waits for consent."""
        self.publish("port_closure", "port_closure", more="version: 7")
        self.insure("moved", params={"place": "brill"})
        self.insure("proposed", askers=["acme"])
        self.ask("moved", "moved-storm1", "final", args={"incident": "storm1"})
        self.net.call("/v1/contracts/moved/moves", {"template": "port_closure@7"}, "move")
        self.ask("moved", "moved-storm2", "final", args={"incident": "storm2"})
        self.net.call("/v1/contracts/proposed/moves", {"template": "port_closure@7", "earlier": "replace", "propose": True}, "propose")

    def use_deductible(self) -> None:
        """Leaves a policy whose first loss has gone to its aggregate deductible, and half of its second."""
        counted = ("\nstate:\n", "\nstate:\n  losses: {type: int, initial: 0}\n")
        settled = ("settle:\n  state:\n", f"settle:\n  pay: {AGGREGATE}\n  state:\n    losses: state.losses + award\n")
        if self.net.rules < 5:
            self.publish("aggregate", "port_closure", counted, settled)
        else:
            self.publish("aggregate", "port_closure", more='deductible: "150"')
        self.insure("aggregate", "aggregate", params={"place": "brill"})
        for storm in "storm1", "storm2":
            self.ask("aggregate", f"aggregate-{storm}", "final", args={"incident": storm})

    def leave_open(self) -> None:
        """Must come just after a checkpoint, so that the slow windows outlast the next."""
        net = self.net
        for policy, key in ("slow", "slow-1"), ("slow", "slow-2"), ("lasting", "lasting"), ("reads-text", "reads-text"), ("appealed", "appealed"):
            self.ask(policy, key, "accepted")
        self.to_world("/quirks", {"delay": "10m"})
        self.appeal("appealed")
        self.ask("pending", "pending", "", args={"detail": "north"}, statement="Still waiting.")
        self.ask("reads-text", "reads-text-pending", "", args={"detail": "north"})
        self.quarantined = ["pending", "appealed", "reads-text"]
        if net.rules == 1:
            self.ask("kessa-port", "held-pending", "", "holder", args={"detail": "north"})
            self.quarantined.append("kessa-port")
        each(lambda policy: net.order("quarantine", policy), self.quarantined)

    def reads(self) -> list[Json]:
        paths = [(q["app"], f"/v1/questions/{q['id']}") for q in self.ended]
        paths += [("demo", f"/v1/questions/{q['id']}/statements") for q in [*self.ended, *self.open.values()] if "statement" in q["body"] or q["key"] == "appealed"]
        paths += [(app, f"/v1/contracts/{id}{more}") for id, app in self.owners.items() for more in ("", "/history")]
        paths += [(app, path) for app in ("demo", "acme") for path in ("/v1/keys", "/v1/account", "/v1/watches")]
        paths += [("demo", "/v1/applications"), ("demo", "/v1/webhooks"), ("acme", "/v1/sweeps/sweep"), ("acme", "/v1/account/spending")]
        paths += [("desk", f"/v1/templates/{t['name']}") for t in self.net.call("/v1/templates")["templates"]]
        paths += [("demo", "/v1/events/page?after=0")]
        return each(lambda p: {"app": p[0], "path": p[1], "reply": self.net.call(p[1], token=self.tokens[p[0]])}, paths)

    def quieten(self) -> Json:
        """Suspends the applications, and returns book.json."""
        net = self.net
        each(lambda app: net.order("suspend", app), ["demo", "acme"])
        for asked in self.open.values():
            asked["stood"] = net.call(f"/v1/questions/{asked['id']}")
        stood = {key: asked["stood"] for key, asked in self.open.items()}
        assert stood["pending"]["status"] == stood["reads-text-pending"]["status"] == "pending" and stood["appealed"]["disputed"]
        exported = [q for q in self.ended if q["key"] in ("k1", "outage", "disputed", "limited-storm2", "moved-storm2", "aggregate-storm2", "contested")]
        return {
            "network": net.info["network"], "public_key": net.info["public_key"], "tokens": self.tokens, "quarantined": self.quarantined,
            "ended": self.ended, "open": self.open, "reads": self.reads(), "exports": {q["id"]: net.call(f"/v1/questions/{q['id']}/export") for q in exported},
        }


def keep_little_log(net: Network, v: int = 0) -> None:
    net.stop(v)
    (net.home(v) / "settings.json").write_text(json.dumps(net.settings(v) | {"keep_log": "1s"}))
    net.start(v)


def fill(book: Book) -> Json:
    net = book.net
    keep_little_log(net)
    book.set_up()
    book.claim()
    if book.has_moves:
        book.move()
    if net.can_close:
        book.use_deductible()
        book.contest("contested")
    net.await_checkpoint()
    book.leave_open()
    told = book.quieten()
    if net.can_close:
        net.order("close", "network")
    return told | {"closed": net.can_close}


def save(net: Network, told: Json, file: str, more: Callable[[], list[str]] = list) -> None:
    """Once the nodes have stopped, more may name other files of the network's folder to be saved."""
    (net.folder / "book.json").write_text(json.dumps(told))
    for v in net.up:
        net.stop(v)  # which empties the log's write-ahead files
        net.start(v)
    net.await_checkpoint()
    each(net.stop, net.up)

    def anonymous(entry: tarfile.TarInfo) -> tarfile.TarInfo | None:
        entry.uid, entry.gid, entry.uname, entry.gname = 0, 0, "", ""
        return None if re.fullmatch(r"node./([a-z]+\.log|lock|control.json|changes|signed|grounds)|node[123]/data/(store|log)", entry.name) else entry

    with tarfile.open(file, "w:gz") as archive:
        for name in "book.json", "node0", "node1", "node2", "node3", *more():
            archive.add(net.folder / name, name, filter=anonymous)
        if told.get("closed"):
            return
        each(net.start, net.up)
        net.run("token", "revoke", "desk", "--dir", net.folder)
        each(net.stop, net.up)
        archive.add(net.home(0) / "data/log", "later-log", filter=anonymous)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        network = Network(Path(folder))
        try:
            network.open(sys.argv[1])
            save(network, fill(Book(network)), sys.argv[2])
        finally:
            network.close()
