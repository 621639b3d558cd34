"""drill.py OLD NEW [VALIDATORS]: upgrades real processes of one release to another, under load, as docs/UPGRADING.md says.

One validator is killed early, and joins afterward. Another is rebooted in mid-upgrade. The first stop is spoiled, and must be refused.
There are four by default. Rules 1 need seven, since three of four that differ wait for the last.
"""

import itertools
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path
from typing import Any

from network import Json, Network, each, until
from specimen import Book, Receiver

RATE = 20  # questions a second
STOP_TRIES = 5  # under rules 1, where a waiting question calls for a seal every two seconds


class Load:
    """Asks at every node, up or not, and notes what was acknowledged."""

    def __init__(self, net: Network) -> None:
        self.net, self.over = net, threading.Event()
        self.acknowledged: dict[str, int] = {}
        threading.Thread(target=self.run, daemon=True).start()

    def ask(self, i: int, v: int) -> tuple[int, Json]:
        return self.net.send(f"/v1/contracts/p{i % 12}/questions", {"args": {}}, f"load-{i}", v=v)

    def note(self, i: int) -> None:
        code, question = self.ask(i, i % self.net.validators)
        if code == 202:
            self.acknowledged[question["id"]] = i

    def run(self) -> None:
        for i in itertools.count():
            threading.Thread(target=self.note, args=[i], daemon=True).start()
            if self.over.wait(1 / RATE):
                return


def expect_refusal(attempts: list[subprocess.Popen[Any]]) -> None:
    until(lambda: any(process.poll() is not None for process in attempts))
    assert {process.poll() for process in attempts} <= {1, None}
    for process in attempts:
        process.kill()
        process.wait()


def keep_revoking(net: Network, keys: list[str]) -> None:
    """Does what a suspended application still may, whenever a node will hear it."""
    for key in keys:
        until(lambda: net.send(f"/v1/keys/{key}", method="DELETE")[0] // 100 == 2, 600)
        time.sleep(0.5)


def drill(net: Network, new: str) -> None:
    def say(*words: object) -> None:
        print(f"{time.time() - began:4.0f} s", *words, flush=True)

    def upgrade(folder: str, v: int) -> subprocess.Popen[bytes]:
        return net.spawn(new, "upgrade", folder, "--dir", net.home(v), "--without", 3)

    def dry_run(v: int) -> str:
        return subprocess.run([new, "upgrade", "--dry-run", "--dir", net.home(v)], capture_output=True, text=True).stdout

    began, book = time.time(), Book(net)
    book.set_up()
    spare_keys = [net.run("app", "keygen", f"spare{i}.key") for i in range(130)]
    each(lambda key: net.call("/v1/keys", {"public_key": key, "scopes": ["read"]}, key), spare_keys)
    load = Load(net)
    book.claim()
    net.stop(net.up.pop(3), signal.SIGKILL)
    net.await_checkpoint()
    book.leave_open()
    told = book.quieten()
    each(lambda i: net.order("quarantine", f"p{i}"), range(12))
    net.await_checkpoint()

    net.run("token", "revoke", "desk", "--dir", net.folder)
    each(lambda v: net.stop(v, signal.SIGKILL), net.up)
    assert all(upgrade("spoiled", v).wait() == 1 for v in net.up)
    say("a token was revoked after the checkpoint, and all were killed: each upgrade is refused")
    closes_apis = net.rules in (1, 3)  # Rules 2 seal no refusal, and a closed network takes no request, so their stops must hold under load.
    if net.rules != 2:
        threading.Thread(target=keep_revoking, args=[net, spare_keys], daemon=True).start()
    for attempt in range(STOP_TRIES if net.rules == 1 else 1):
        each(net.start_closed if closes_apis else net.start, net.up)
        if net.can_close:
            net.order("close", "network")
        net.await_checkpoint()
        say("the old program went on:", {key: net.status(0)[key] for key in ("height", "open", "ended")})
        each(lambda v: net.stop(v, signal.SIGTERM if attempt else signal.SIGKILL), net.up)
        said = each(dry_run, net.up)
        if any("stopped quietly" in one for one in said) and all("stopped quietly" in one or "has lost the block" in one for one in said):
            break
        expect_refusal([upgrade(f"unquiet{attempt}", v) for v in net.up])
        say("the stop was not quiet, and is refused")
    net.close()
    each(net.reopen, net.up)

    stopped = time.time()
    others = [upgrade("shared", v) for v in net.up]
    killed = others.pop(2)
    until((net.folder / "shared/consent-2.json").exists)
    killed.kill()
    assert killed.wait() == -signal.SIGKILL
    net.reboot(2)
    assert net.spawn(net.program, "node", "--dir", net.home(2)).wait() == net.spawn(new, "node", "--dir", net.home(2)).wait() == 1
    assert [process.wait() for process in [upgrade("shared", 2), *others]] == [0] * len(net.up)
    say(f"upgraded in {time.time() - stopped:.1f} s, though one was killed; neither program started on its half")
    assert upgrade("shared", 3).wait() == 0
    if net.can_close:  # `dev` publishes its examples as it starts, which a closed network does not take.
        net.program = new
        each(net.start, net.up)
        net.order("open", "network")
        each(net.stop, net.up)
    net.open(new)
    say(f"all are ready, {time.time() - stopped:.1f} s after the stop")

    before = len(load.acknowledged)
    each(lambda app: net.order("resume", app), ["demo", "acme"])
    each(lambda policy: net.order("release", policy), book.quarantined + [f"p{i}" for i in range(12)])
    until(lambda: len(load.acknowledged) > before + 100)
    load.over.set()
    time.sleep(2)
    ids = [*load.acknowledged, *(q["id"] for q in book.ended if q["policy"][0] == "p")]
    served = [each(lambda id: net.call(f"/v1/questions/{id}?wait=final", v=v), ids) for v in net.up]
    assert all(results == served[0] for results in served) and {q["status"] for q in served[0]} == {"final"}
    assert sorted(q["contract"] for q in served[0] if q["paid"]) == sorted(f"p{i}" for i in range(12) if i % 4 != 3)
    assert all(load.ask(i, 3)[1]["id"] == id for id, i in list(load.acknowledged.items())[:: before // 5])
    for read in told["reads"]:
        if read["path"].startswith("/v1/questions/"):
            assert read["reply"].items() <= net.call(read["path"], token=book.tokens[read["app"]], v=3).items(), read["path"]
    for key in "pending", "appealed":
        assert net.call(f"/v1/questions/{book.open[key]['id']}?wait=final")["paid"] == 100
    assert net.send("/v1/account", token=book.tokens["desk"])[0] == 401
    until(lambda: Receiver.heard >= set(ids))
    assert not any((net.home(v) / name).exists() for v in net.up for name in ("fork.json", "evidence"))
    say(f"PASS: {len(ids)} results are alike on all nodes, each policy was paid once, and the webhook has had them all")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        network = Network(Path(folder), *map(int, sys.argv[3:]))
        try:
            network.open(sys.argv[1])
            drill(network, os.path.abspath(sys.argv[2]))
        except BaseException:
            print((network.folder / "commands.log").read_text()[-4000:])
            raise
        finally:
            network.close()
