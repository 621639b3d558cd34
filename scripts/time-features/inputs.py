"""Uneven books and claims: a few ports have most of the policies, and a few policies have many of the claims."""

import csv
import json
import random
import sys
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from datetime import date, timedelta
from pathlib import Path
from typing import Any

PORTS = 60
TEMPLATE = "port_closure"


def is_silent(port: int) -> bool:
    """The sites report nothing of these ports, so their claims end unresolved."""
    return port % 5 == 1


class Book:
    def __init__(self, seed: int, policies: int, claims: int, sites: list[str]) -> None:
        draw = random.Random(seed)
        self.hours = [draw.choice([0, 20, 53, 90]) if port else 90 for port in range(PORTS)]
        ports = [0, 1, *draw.choices(range(PORTS), [1 / (n + 1) for n in range(PORTS)], k=policies - 2)]
        self.ends = [date.today() + timedelta(draw.randint(30, 395)) for _ in ports]
        self.policies: list[dict[str, Any]] = []
        for n, port in enumerate(ports):
            payout = int(1000 * draw.paretovariate(1.5))
            params = {"place": f"port{port}", "threshold_hours": draw.choice([24, 48, 72]), "payout": payout, "cover": 3 * payout, "sites": sites}
            cover = {"from": "2025-01-01T00:00:00Z", "until": f"{self.ends[n]}T00:00:00Z"}
            self.policies.append({"id": f"P/{n}", "params": params, "cover": cover, "currency": draw.choice(["EUR", "EUR", "USD"]), "adjuster": "demo"})
        claimed = [1, *(int(policies * draw.random() ** 3) for _ in range(claims - 1))]
        self.claims = [{"contract": f"P/{n}", "key": f"claim-{i}", "args": {}} for i, n in enumerate(claimed)]
        self.unresolved = sum(is_silent(ports[n]) for n in claimed)
        self.alike = [claim["key"] for claim, n in zip(self.claims, claimed) if ports[n] == 1]  # on the busiest silent port

    def stories(self) -> Iterator[list[str]]:
        for port, hours in enumerate(self.hours):
            yield [f"port{port}", "--status=nothing_yet" if is_silent(port) else f"--hours={hours}"]

    def write(self, folder: Path) -> None:
        covers = [{"from": f"{end}T00:00:00Z", "until": f"{end + timedelta(365)}T00:00:00Z"} for end in self.ends]
        renewals: list[dict[str, Any]] = [{"id": p["id"], "params": {}, "cover": cover} for p, cover in zip(self.policies, covers)]
        for name, rows in ("policies", self.policies), ("renewals", renewals):
            (folder / f"{name}.json").write_text(json.dumps(rows))
            write_csv(folder / f"{name}.csv", map(as_cells, rows))
        (folder / "claims.json").write_text(json.dumps(self.claims))


def as_cells(policy: dict[str, Any]) -> dict[str, Any]:
    cells = {name: value for name, value in policy.items() if isinstance(value, str)}
    cells |= {name: " ".join(value) if isinstance(value, list) else value for name, value in policy["params"].items()}
    return cells | {f"cover_{name}": value for name, value in policy["cover"].items()}


def write_csv(file: Path, rows: Iterable[dict[str, Any]]) -> None:
    table = list(rows)
    with file.open("w", newline="") as out:
        writer = csv.DictWriter(out, list(table[0]))
        writer.writeheader()
        writer.writerows(table)


def write_rain_book(seed: int, policies: int, file: Path) -> None:
    draw = random.Random(seed)

    def row(n: int) -> dict[str, Any]:
        start, payout = date(2025, 1, 1) + timedelta(draw.randrange(365)), int(1000 * draw.paretovariate(1.5))
        cover = {"cover_from": start, "cover_until": start + timedelta(draw.choice([90, 180, 364, 364]))}
        zone = draw.choice(["Europe/Paris", "Europe/Paris", "Europe/London"])
        return {"id": f"R/{n}", **cover, "zone": zone, "mm": draw.randint(150, 450) / 10, "payout": payout, "limit": 3 * payout}

    write_csv(file, map(row, range(policies)))


def first_id(call: Callable[[str], Any], query: str) -> str:
    page = call(f"/v1/questions?{query}")
    while not page["questions"]:
        page = call(f"/v1/questions?{query}&cursor={page['next']}")
    return str(page["questions"][0]["id"])


# What follows is for the drivers, which run in the folder that has the inputs.

ONE_OFF: dict[str, Any] = {"question": "Was Kessa closed?", "sources": ["http://coast-herald.example/port/kessa/latest"], "answer": "bool"}
AMENDMENT: Any = {"filter": {"template": TEMPLATE, "prefix": "P/"}, "amend": {"params": {"threshold_hours": 36}}}
RULING = {"closed": True, "began": "2025-06-01", "hours": 53}


def load(name: str) -> Any:
    return json.loads(Path(f"{name}.json").read_text())


def unresolved() -> str:
    return Path("unresolved").read_text()


def count(things: Iterable[object]) -> int:
    return sum(1 for _ in things)


def drive(features: Mapping[str, Callable[[], int]]) -> None:
    """Runs the feature that the command line names, and prints how many things it handled and the seconds that it took."""
    if sys.argv[1] not in features:
        sys.exit(64)
    began = time.monotonic()
    print(int(features[sys.argv[1]]()), time.monotonic() - began)
