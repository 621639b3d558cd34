"""rules5.py PROGRAM FILE: saves, as specimen.py does, a network that also has all that came with rules 5.

That is one-off questions, rulings, signed dates, retries, limited tokens, currencies, transcripts and an archive. It has requests
too that rules 5 should have refused. Beside the validators' files, FILE has the archive, an audit, and a backup in each form.
"""

import hashlib
import json
import re
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

from network import Json, Network, each, web
from specimen import Book, fill, keep_little_log, save

SURVEYOR = ["--app", "surveyor", "--key-file", "surveyor.key"]
PAGE = "http://harbour-times.example/port/kessa/latest"
STILL_OPEN = re.compile("slow|lasting")
HUGE_ARGS = '{"args": {"@edition": ' + "9" * 200 + ', "@edition": 1}}'
HUGE_PARAMS = '{"payout": 1e999, "payout": 120}'


def question_id(app: str, key: str) -> str:
    parts = [b"tallyhall/question", app.encode(), key.encode()]
    return hashlib.sha256(b"".join(len(part).to_bytes(4, "big") + part for part in parts)).hexdigest()[:32]


class LaterBook(Book):
    """Notes the ids of its further questions by name."""

    slow_window = "45s"  # It need only last until the network is closed.

    def __init__(self, net: Network) -> None:
        super().__init__(net)
        self.named: dict[str, str] = {}
        self.here = ["--dir", net.folder]

    def note(self, name: str, id: str, wait: str) -> None:
        assert self.net.call(f"/v1/questions/{id}?wait={wait}")["status"] == wait, name
        self.named[name] = id

    def post(self, name: str, path: str, body: Json | str, wait: str) -> None:
        self.note(name, self.net.call(path, body, name)["id"], wait)

    def set_up(self) -> None:
        net = self.net
        for v in 2, 3:  # so that their backups are small
            keep_little_log(net, v)
        super().set_up()
        net.run("app", "enrol", "surveyor", net.run("app", "keygen", "surveyor.key"), *self.here)
        for name, flags in {"surveyor": ["--scope", "read,ask,manage", *SURVEYOR], "limited": ["--prefix", "eu/"]}.items():
            self.tokens[name] = re.findall(r"th_\S+", net.run("token", "create", name, "--expires", 0, *flags, *self.here))[0]
        self.insure("eu/euros", currency="EUR", metadata={"broker": "north"})
        self.owners["eu%2Feuros"] = self.owners.pop("eu/euros")
        for id, template in ("ruled", "port_closure"), ("dated", "port_closure"), ("retried", "port_closure"), ("unsettled", "slow"):
            self.to_world("/stories", {"place": id, "status": "nothing_yet"})
            self.insure(id, template, params={"place": id}, adjuster="surveyor")
        self.post("unsettled", "/v1/contracts/unsettled/questions", {"args": {}}, "accepted")
        del self.owners["unsettled"]  # It changes once its ruling is final.
        self.insure("odd-args")
        self.insure("odd-args-lasting", "lasting")

    def rule(self, name: str, claim: str, wait: str) -> None:
        answer = json.dumps({"closed": True, "began": "2025-06-01", "hours": 53})
        self.note(name, json.loads(self.net.run("adjust", self.named[claim], answer, "--json", *SURVEYOR, *self.here))["id"], wait)

    def claim(self) -> None:
        super().claim()
        net = self.net
        each(lambda id: self.post(id, f"/v1/contracts/{id}/questions", {"args": {}}, "final"), ["ruled", "dated", "retried"])
        net.run("questions", "date", self.named["dated"], "2025-06-01", *self.here)
        self.report("retried", "latest", "2025-06-01T06:00:00Z", hours=70)
        time.sleep(3)

        def retry() -> None:
            claim = net.call(f"/v1/questions/{self.named['retried']}/retry")["questions"][0]
            self.note("retry", net.call("/v1/contracts/retried/questions", {"args": claim["args"]}, claim["key"])["id"], "final")

        each(lambda do: do(), [
            retry,
            lambda: self.rule("ruling", "ruled", "final"),
            lambda: self.post("euros", "/v1/contracts/eu%2Feuros/questions", {"args": {}}, "final"),
            lambda: self.post("odd-args", "/v1/contracts/odd-args/questions", HUGE_ARGS, "final"),
            lambda: self.one_off("one-off", "final"),
            lambda: self.miscased_one_off("miscased", "final"),
        ])

    def plain_question(self) -> Json:
        return {"question": "Was the port of Kessa closed for over 48 hours?", "sources": [PAGE], "answer": "bool"}

    def one_off(self, name: str, wait: str, **more: object) -> None:
        self.post(name, "/v1/one-offs", self.plain_question() | more, wait)

    def miscased_one_off(self, name: str, wait: str, **more: object) -> None:
        args = self.plain_question() | more
        self.post(name, f"/v1/contracts/@{question_id('demo', name)}/questions", {"args": args | {"sources": ["http://unread.example/"], "Sources": [PAGE]}}, wait)

    def use_deductible(self) -> None:
        super().use_deductible()
        while self.net.call(f"/v1/questions/{self.named['unsettled']}?wait=final")["status"] != "final":
            pass
        self.net.await_checkpoint()
        self.net.stop(3)  # which empties the log's write-ahead files
        self.net.start(3)
        self.net.run("backup", "node3.tar.zst", "--unencrypted", "--dir", self.net.home(3))

    def move(self) -> None:
        """Also leaves a policy whose params a consent has rewritten, and a proposal that has such params."""
        super().move()
        move = ["--to", "port_closure@7", "--earlier", "replace", *self.here]
        each(lambda id: self.insure(id, askers=["acme"]), ["rewritten", "odd-proposal"])
        self.net.run("contract", "move", "rewritten", "--propose", *move)
        self.net.run("contract", "move", "rewritten", HUGE_PARAMS, "--app", "acme", "--key-file", "acme.key", *move)
        self.net.run("contract", "move", "odd-proposal", HUGE_PARAMS, "--propose", *move)

    def leave_open(self) -> None:
        self.rule("ruling-slow", "unsettled", "accepted")
        self.one_off("one-off-slow", "accepted", appeal_window=self.slow_window)
        self.one_off("one-off-lasting", "accepted", appeal_window="2000h", appellants=["acme"])
        self.miscased_one_off("miscased-slow", "accepted", appeal_window=self.slow_window)
        self.post("odd-args-lasting", "/v1/contracts/odd-args-lasting/questions", HUGE_ARGS, "accepted")
        super().leave_open()

    def quieten(self) -> Json:
        self.net.run("audit", "audit.jsonl", *self.here)
        told = super().quieten()
        status = {name: self.net.call(f"/v1/questions/{id}")["status"] for name, id in self.named.items()}
        assert all((is_now == "accepted") == bool(STILL_OPEN.search(name)) for name, is_now in status.items()), status
        exports = {name: self.export(id) for name, id in self.named.items() if status[name] == "final"}
        timesheet = self.net.call("/v1/validators/timesheet")
        return told | {"named": self.named, "later_exports": exports, "timesheet": timesheet}

    def export(self, id: str) -> str:
        """Returns its very text, of which a parser would drop a repeated member."""
        request = urllib.request.Request(f"{self.net.info['nodes'][0]['url']}/v1/questions/{id}/export", headers={"Authorization": "Bearer " + self.tokens["demo"]})
        with web.open(request) as reply:
            return str(reply.read().decode())

    def reads(self) -> list[Json]:
        paths = [("demo", f"/v1/questions/{id}") for name, id in self.named.items() if not STILL_OPEN.search(name)]
        paths += [("limited", "/v1/contracts"), ("limited", "/v1/questions"), ("demo", "/v1/questions?to_retry=true&contract=dated"), ("demo", "/v1/questions/totals?contract=p0")]
        return super().reads() + [{"app": app, "path": path, "reply": self.net.call(path, token=self.tokens[app])} for app, path in paths]


def back_up(net: Network) -> list[str]:
    (net.folder / "node2-backup").mkdir()
    net.run("backup", "node2-backup", "--unencrypted", "--dir", net.home(2))
    return ["archive", "audit.jsonl", "node2-backup", "node3.tar.zst"]


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        network = Network(Path(folder))
        try:
            network.open(sys.argv[1], "--archive", "archive", "--keep", "60s")
            save(network, fill(LaterBook(network)), sys.argv[2], lambda: back_up(network))
        finally:
            network.close()
