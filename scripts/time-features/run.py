"""Times each feature through the command, the HTTP API and the three SDKs. README.md says how to run it."""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import inputs
from over_http import Node

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
BIN = Path(os.environ.get("BIN", ROOT / "bin"))
DRIVERS = {
    "command": [sys.executable, str(HERE / "over_command.py")],
    "http": [sys.executable, str(HERE / "over_http.py")],
    "go": [str(BIN / "time-features")],
    "python": [sys.executable, str(HERE / "over_python.py")],
    "typescript": ["node", str(HERE / "over_typescript.mjs")],
}
NO_SUCH_FEATURE = 64  # a driver's exit code


class Lane:
    """One interface, with a network and some cores of its own."""

    def __init__(self, interface: str, cores: list[int], folder: Path, options: argparse.Namespace) -> None:
        self.interface, self.folder, self.options = interface, folder, options
        self.pinned = ["taskset", "-c", ",".join(map(str, cores))]
        self.env = os.environ | {"PATH": f"{BIN}:{os.environ['PATH']}", "TALLYHALL_DIR": str(folder / ".tallyhall")}
        self.times: dict[str, str] = {}

    def run(self, *command: str, timeout: float | None = None) -> subprocess.CompletedProcess[str]:
        return subprocess.run([*self.pinned, *command], cwd=self.folder, env=self.env, capture_output=True, text=True, timeout=timeout)

    @contextmanager
    def network(self, port: int) -> Iterator[Node]:
        command = [*self.pinned, "tallyhall", "dev", "--validators", "4", "--port", str(port), "--appeal-window", "1s"]
        with subprocess.Popen(command, cwd=self.folder, env=self.env, stdout=subprocess.PIPE, text=True) as dev:
            try:
                assert dev.stdout and "ready" in dev.stdout.readline()
                yield Node(self.folder)
            finally:
                dev.terminate()

    def time(self, feature: str, want: int, needed: bool = False) -> None:
        """Times a feature, and checks how many things it handled. If later steps need it and this interface lacks it, HTTP does it."""
        if self.options.only and feature not in self.options.only.split(","):
            return
        try:
            done = self.run(*DRIVERS[self.interface], feature, timeout=self.options.timeout)
        except subprocess.TimeoutExpired:
            self.times[feature] = f">{self.options.timeout}"
            return
        if done.returncode == NO_SUCH_FEATURE:
            self.times[feature] = "-"
            if needed:
                self.run(*DRIVERS["http"], feature).check_returncode()
        elif done.returncode != 0 or done.stdout.split()[0] != str(want):
            self.times[feature] = "WRONG"
            print(f"{self.interface} {feature}: want {want}, got {done.stdout.strip()} {done.stderr[-200:]}", file=sys.stderr)
        else:
            self.times[feature] = f"{float(done.stdout.split()[1]):.3f}"[:5]

    def settle(self, node: Node) -> float:
        began = time.monotonic()
        while node.call("/v1/questions?status=open&limit=1")["questions"]:
            time.sleep(0.2)
        return time.monotonic() - began

    def time_all(self, port: int) -> None:
        policies, claims = self.options.policies, self.options.claims
        with self.network(port) as node:
            book = inputs.Book(self.options.seed, policies, claims, node.dev["sites"])
            book.write(self.folder)
            for story in book.stories():
                self.run("tallyhall", "story", *story).check_returncode()
            self.time("one-off", 1)
            for feature in ("check", "import", "policies", "amend", "renew-dry", "renew"):
                self.time(feature, policies)
            self.time("claim", 1)
            self.time("batch", claims, needed=True)
            self.times["settle"] = f"{self.settle(node):.1f}"
            paid = inputs.first_id(node.call, "paid=true")
            (self.folder / "result.json").write_text(json.dumps(node.call(f"/v1/questions/{paid}")))
            for feature in ("stream", "questions", "totals", "audit", "audit-check"):
                self.time(feature, claims + 2)
            for feature in ("verify", "export"):
                self.time(feature, 1)
            for feature in ("to-retry", "to-rule"):
                self.time(feature, book.unresolved)
            (self.folder / "unresolved").write_text(inputs.first_id(node.call, f"key={book.alike[0]}"))
            self.time("alike-dry", len(book.alike))
            self.time("retry", 1)
            self.time("retry-all", book.unresolved - 1)
            self.settle(node)
            self.time("rule", 1)
            for feature in ("timesheet", "bills", "status"):
                self.time(feature, 4)
            self.time("backup", 1)

    def time_backtest(self) -> None:
        inputs.write_rain_book(self.options.seed, self.options.policies, self.folder / "rain.csv")
        before, began = os.times(), time.monotonic()
        history = ["--from", "2024-01-01", "--until", "2025-12-31", "--yearly", "--csv", "paid.csv"]
        self.run("tallyhall", "contract", "backtest", str(ROOT / "examples/books/rain.yaml"), "--book", "rain.csv", *history).check_returncode()
        self.times["backtest"] = f"{time.monotonic() - began:.2f}"
        self.times["its-cpu"] = f"{sum(os.times()[2:4]) - sum(before[2:4]):.2f}"
        self.times["its-digest"] = self.run("sha256sum", "paid.csv").stdout[:8]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lanes", nargs="*", default=list(DRIVERS), help="some interfaces, or backtest")
    parser.add_argument("--policies", type=int, default=100)
    parser.add_argument("--claims", type=int, default=100)
    parser.add_argument("--only", help="some features, such as import,amend")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--timeout", type=int, default=300, help="seconds, for each feature")
    parser.add_argument("--port", type=int, default=17200, help="the first of ten for each lane")
    options = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    share = max(len(cores) // len(options.lanes), 1)

    def time_lane(i: int) -> dict[str, str]:
        with tempfile.TemporaryDirectory() as folder:
            lane = Lane(options.lanes[i], cores[i * share % len(cores) :][:share], Path(folder), options)
            if lane.interface == "backtest":
                lane.time_backtest()
            else:
                lane.time_all(options.port + 10 * i)
            return lane.times

    with ThreadPoolExecutor(len(options.lanes)) as pool:
        columns = list(pool.map(time_lane, range(len(options.lanes))))
    print("seconds", *options.lanes)
    for feature in dict.fromkeys(feature for column in columns for feature in column):
        print(feature, *(column.get(feature, "-") for column in columns))
    sys.exit(any("WRONG" in column.values() for column in columns))


if __name__ == "__main__":
    main()
