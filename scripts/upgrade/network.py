"""Drives a dev cluster of an older release, on loopback, as its applications and operators would."""

import json
import os
import signal
import socket
import subprocess
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

T = TypeVar("T")
Json = dict[str, Any]
web = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def each(do: Callable[[T], Any], items: Iterable[T]) -> list[Any]:
    with ThreadPoolExecutor(32) as workers:
        return list(workers.map(do, items))


def until(holds: Callable[[], object], seconds: float = 180) -> None:
    end = time.time() + seconds
    while not holds():
        assert time.time() < end, "timed out"
        time.sleep(0.1)


class Network:
    """Some validators. Its world runs until close(), whatever becomes of them."""

    def __init__(self, folder: Path, validators: int = 4) -> None:
        self.folder, self.validators = folder, validators
        self.started: list[subprocess.Popen[bytes]] = []

    def open(self, program: str, *flags: object) -> None:
        self.program = os.path.abspath(program)
        self.spawn(self.program, "dev", "--validators", self.validators, "--dir", self.folder, "--port", 0, *flags)
        until((self.folder / "dev.json").exists)
        self.info: Json = json.loads((self.folder / "dev.json").read_text())
        self.pids: list[int] = [node["pid"] for node in self.info["nodes"]]
        self.up = list(range(self.validators))
        self.rules: int = json.loads((self.home(0) / "genesis.json").read_text())["version"]  # that it was founded with
        self.can_close = self.rules >= 4  # with `emergency close network`

    def close(self) -> None:
        for process in self.started:
            process.terminate()
        for process in self.started:
            process.wait()

    def home(self, v: int) -> Path:
        return self.folder / f"node{v}"

    def spawn(self, *args: object) -> subprocess.Popen[bytes]:
        with open(self.folder / "commands.log", "a") as log:
            process = subprocess.Popen([str(a) for a in args], stdout=log, stderr=log, cwd=self.folder)
        self.started.append(process)
        return process

    def run(self, *args: object) -> str:
        done = subprocess.run([self.program, *map(str, args)], capture_output=True, text=True, timeout=120, cwd=self.folder)
        assert done.returncode == 0, (args, done.stderr)
        return done.stdout.strip()

    def send(self, path: str, body: Json | str | None = None, key: str = "", token: str = "", v: int = 0, url: str = "", method: str | None = None) -> tuple[int, Json]:
        headers = {"Authorization": "Bearer " + (token or self.info["token"])} | ({"Idempotency-Key": key} if key else {})
        data = None if body is None else (body if isinstance(body, str) else json.dumps(body)).encode()
        try:
            with web.open(urllib.request.Request((url or self.info["nodes"][v]["url"]) + path, data, headers, method=method), timeout=60) as reply:
                return reply.status, json.loads(reply.read() or "{}")
        except urllib.error.HTTPError as refusal:
            return refusal.code, json.loads(refusal.read())
        except OSError:
            return 0, {}

    def call(self, path: str, body: Json | str | None = None, key: str = "", token: str = "", v: int = 0) -> Json:
        code, reply = self.send(path, body, key, token, v)
        assert code // 100 == 2, (path, code, reply)
        return reply

    def settings(self, v: int) -> Json:
        return json.loads((self.home(v) / "settings.json").read_text())

    def status(self, v: int) -> Json:
        """Asks as its operator does, wherever its API is. It is empty if the node is down."""
        return self.send("/v1/status", url="http://" + self.settings(v)["api"])[1]

    def serve_at(self, v: int, address: str) -> None:
        (self.home(v) / "settings.json").write_text(json.dumps(self.settings(v) | {"api": address}))

    def start_closed(self, v: int) -> None:
        """Starts a node with its API where no application looks for it."""
        with socket.create_server(("127.0.0.1", 0)) as spare:
            self.serve_at(v, f"127.0.0.1:{spare.getsockname()[1]}")
        self.start(v)

    def reopen(self, v: int) -> None:
        self.serve_at(v, self.info["nodes"][v]["url"].removeprefix("http://"))

    def start(self, v: int) -> None:
        self.pids[v] = self.spawn(self.program, "node", "--dir", self.home(v)).pid
        until(lambda: self.status(v).get("caught_up"))

    def stop(self, v: int, how: int = signal.SIGTERM) -> None:
        os.kill(self.pids[v], how)
        until(lambda: not self.status(v))
        time.sleep(1)

    def reboot(self, v: int) -> None:
        """Parts a stopped validator from its witness, which is named after its directory."""
        self.home(v).symlink_to(self.home(v).rename(self.folder / f"rebooted{v}"))

    def order(self, action: str, target: str) -> None:
        each(lambda v: self.run("emergency", action, target, "--dir", self.home(v)), self.up)

    def await_checkpoint(self) -> None:
        """Returns once every node that is up has saved one that was taken after now."""
        since, stores = time.time() + 6, [self.home(v) / "data/store" for v in self.up]
        until(lambda: all(any(file.stat().st_mtime > since for file in store.glob("checkpoint.*") if file.suffix in (".s2", ".zst")) for store in stores))
