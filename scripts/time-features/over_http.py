"""The features over plain HTTP, at one node, with a bearer token. It sends up to eight writes at once, and checks no proof."""

import json
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from pathlib import Path
from typing import Any
from urllib.error import HTTPError
from urllib.parse import quote
from urllib.request import Request, urlopen
from uuid import uuid4

from inputs import AMENDMENT, ONE_OFF, RULING, TEMPLATE, count, drive, load, unresolved

BUSY = (429, 503)


class Node:
    def __init__(self, folder: Path) -> None:
        self.dev = json.loads((folder / ".tallyhall/dev.json").read_text())

    def open(self, path: str, body: object = None) -> Any:
        headers = {"Authorization": "Bearer " + self.dev["token"], "Idempotency-Key": uuid4().hex}
        request = Request(self.dev["nodes"][0]["url"] + path, None if body is None else json.dumps(body).encode(), headers)
        while True:
            try:
                return urlopen(request)
            except HTTPError as error:
                if error.code not in BUSY:
                    raise RuntimeError(error.read()) from None
                time.sleep(int(error.headers.get("Retry-After", 1)))

    def call(self, path: str, body: object = None) -> Any:
        with self.open(path, body) as reply:
            return json.load(reply)

    def pages(self, path: str, body: object = None) -> Iterator[Any]:
        page = self.call(path, body)
        yield page
        while page.get("next"):
            page = self.call(f"{path}{'&' if '?' in path else '?'}cursor={quote(page['next'])}", body)
            yield page


def in_lots(rows: list[Any], size: int, send: Callable[[list[Any]], int]) -> int:
    with ThreadPoolExecutor(8) as pool:
        return sum(pool.map(send, (rows[i : i + size] for i in range(0, len(rows), size))))


def features(node: Node) -> dict[str, Callable[[], int]]:
    def listed(path: str, member: str = "questions") -> int:
        return sum(len(page[member]) for page in node.pages(path))

    def check(rows: list[Any]) -> int:
        return len(rows) - len(node.call(f"/v1/templates/{TEMPLATE}/checks", {"contracts": rows})["refused"])

    def create(rows: list[Any]) -> int:
        return len(rows) * ("receipt" in node.call(f"/v1/templates/{TEMPLATE}/contracts", {"contracts": rows}))

    def amend() -> int:
        ids = [id for page in node.pages("/v1/changes/checks", AMENDMENT) for id in page["changed"]]
        return in_lots(ids, 500, lambda lot: len(lot) * ("receipt" in node.call("/v1/changes", AMENDMENT | {"contracts": lot})))

    def renew(rows: list[Any], really: bool) -> int:
        change = {"filter": {"template": TEMPLATE}, "rows": rows}
        changed = sum(len(page["renewed"]) for page in node.pages("/v1/changes/checks", change))
        if really:
            node.call("/v1/changes", change)
        return changed

    def ask(rows: list[Any]) -> int:
        results = node.call("/v1/questions", {"questions": rows})["results"]
        again = [r for r in results if r.get("problem", {}).get("status") in BUSY]
        taken = count(r for r in results if "question" in r)
        if again:
            time.sleep(again[0]["problem"].get("retry_after_s", 1))
            taken += ask([rows[r["row"] - 1] for r in again])
        return taken

    def claim() -> int:
        asked = node.call("/v1/contracts/P%2F0/questions", {"args": {}})
        return bool(node.call(f"/v1/questions/{asked['id']}?wait=final")["paid"])

    def stream() -> int:
        with node.open("/v1/events?after=0&types=question.final") as reply:
            return count(islice((line for line in reply if line.startswith(b"data:")), len(load("claims")) + 2))

    def rule() -> int:
        q = node.call(f"/v1/questions/{unresolved()}")
        ruling = {"claim": q["id"], "asked_at": q["asked_at"], "answer": RULING}
        return ask([{"contract": q["contract"], "key": "ruling", "args": {"@ruling": ruling}}])

    return {
        "one-off": lambda: node.call("/v1/one-offs?wait=final", ONE_OFF)["outcome"] == "awarded",
        "check": lambda: in_lots(load("policies"), 500, check),
        "import": lambda: in_lots(load("policies"), 500, check) and in_lots(load("policies"), 500, create),
        "policies": lambda: listed("/v1/contracts?prefix=P/&limit=1000", "contracts"),
        "amend": amend,
        "renew-dry": lambda: in_lots(load("renewals"), 500, lambda rows: renew(rows, False)),
        "renew": lambda: in_lots(load("renewals"), 500, lambda rows: renew(rows, True)),
        "claim": claim,
        "batch": lambda: in_lots(load("claims"), 500, ask),
        "stream": stream,
        "questions": lambda: listed("/v1/questions?limit=1000"),
        "totals": lambda: sum(page["count"] for page in node.pages("/v1/questions/totals")),
        "export": lambda: bool(node.call(f"/v1/questions/{load('result')['id']}/export")),
        "to-retry": lambda: listed("/v1/questions?limit=1000&to_retry=true"),
        "to-rule": lambda: listed("/v1/questions?limit=1000&to_rule=true"),
        "retry": lambda: ask(node.call(f"/v1/questions/{unresolved()}/retry")["questions"]),
        "rule": rule,
        "timesheet": lambda: len(node.call("/v1/validators/timesheet")["validators"]),
        "status": lambda: len(node.call("/v1/peers")["peers"]),
    }


if __name__ == "__main__":
    drive(features(Node(Path())))
