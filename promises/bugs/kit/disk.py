"""Real validators, founded with the operators' commands, beside the checker's stub web and models.
A script calls finish(main). It is run as `run BIN_DIR [--control]` in the root of a checkout."""

import asyncio
import base64
import collections
import glob
import json
import os
import random
import re
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
import traceback

sys.dont_write_bytecode = True
os.environ["PYTHONDONTWRITEBYTECODE"] = "1"
SRC = os.environ["SRC"] = os.path.abspath(".")
sys.path.insert(0, os.path.join(SRC, "promises/check"))
from cluster import Broken, Child, Cluster
from wire import HOST, Http, Record, iso, now, public_key, question_id

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
HERE, sleep = os.path.dirname(os.path.abspath(__file__)), asyncio.sleep
TEMPLATE = open(os.path.join(SRC, "examples/port_closure.yaml")).read()
SITES = [f"http://{s}.example" for s in ("one", "two", "three")]
CONTROL = "--control" in sys.argv


def finish(main):
    """main returns whether the bug showed, and what it saw."""
    try:
        bug, saw = asyncio.run(main())
    except BaseException as error:
        traceback.print_exc()
        print("the harness failed:", repr(error)[:300])
        sys.exit(2)
    print(("BUG: " if bug else "ok: ") + saw)
    sys.exit(1 if bug else 0)


class Rig(Cluster):
    def __init__(self, n=4, settings=None, sets=(), think=0, checkpoint=None, own=None):
        directory = tempfile.mkdtemp(prefix="disk-", dir=os.environ.get("WORK"))
        super().__init__(os.path.abspath(os.path.join(sys.argv[1], "tallyhall")), directory, n, int(os.environ.get("PORT", 16000)), Record(directory + "/exits.jsonl"))
        self.settings, self.sets, self.think, self.checkpoint, self.own = settings or {}, sets, think, checkpoint, own or (lambda r, v: {})
        self.seeds, self.tasks, self.t0, self.doors = {}, set(), now(), list(self.members)

    def say(self, *words):
        print(f"{now() - self.t0:5.0f}s", *(str(w).replace(self.directory + "/", "") for w in words), flush=True)

    def spawn(self, work):
        self.tasks.add(task := asyncio.ensure_future(work))
        task.add_done_callback(self.tasks.discard)
        return task

    def token(self, app):
        return f"th_{self.seeds.setdefault(app, os.urandom(32).hex())}_{app}"

    def call(self, app, method, path, body=None, key=None, node=None, timeout=15):
        return self.http.call(random.choice(self.doors) if node is None else node, method, path, self.token(app), body, key, timeout)

    async def sure(self, app, method, path, body=None, key=None, node=None, tries=60, timeout=15):
        """Asks until the reply is neither a 429, a 503 nor silence."""
        for _ in range(tries):
            if not (r := await self.call(app, method, path, body, key, node, timeout)).doubt:
                break
            await sleep(1)
        return r

    async def post(self, app, path, body, key=None, node=None):
        if not (r := await self.sure(app, "POST", path, body, key, node)).ok:
            raise Broken(f"{path}: {r.code} {r.raw[:300]}")
        return r.body

    async def get(self, app, path, node=None):
        if not (r := await self.sure(app, "GET", path, node=node, timeout=40)).ok:
            raise Broken(f"{path}: {r.code} {r.raw[:300]}")
        return r.body

    async def final(self, app, key, node=None):
        for _ in range(6):
            q = await self.get(app, f"/v1/questions/{question_id(app, key)}?wait=final&timeout=25s", node)
            if q["status"] in ("final", "undetermined"):
                return q
        raise Broken(f"{key} did not end")

    async def status(self, v):
        return (await self.http.call(v, "GET", "/v1/status", timeout=3)).body

    def lines(self, v, words=""):
        with open(self.home(v, "node.log"), errors="replace") as log:
            return [line.strip().replace(self.directory + "/", "") for line in log if re.search(words, line)]

    async def init(self, v):
        await self.must(
            "init",
            f"v{v:02}",
            "--dir",
            self.home(v),
            "--addr",
            f"{HOST}:{self.peer(v)}",
            "--family",
            f"family-{v % 3}",
            "--api",
            f"{HOST}:{self.api(v)}",
            "--model-url",
            f"http://{HOST}:{self.world(v)}/v1",
            "--model",
            "stub",
        )
        return self.home(v, f"v{v:02}.card")

    async def __aenter__(self):
        try:
            asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
            for v in range(0, len(self.members), 3):
                self.worlds.append(
                    await Child().start(HERE + "/stub.py", {"port": self.world(v), "seed": 1, "readers": len(self.members), "liars": [], "wrong": 0, "think": self.think, "epoch": int(self.t0)})
                )
            cards, began, _ = await asyncio.gather(*map(self.init, self.members)), iso(now()), self.token("admin")
            await asyncio.gather(
                *(
                    self.must(
                        "found",
                        "join",
                        "founding",
                        "--set",
                        "appeal_window=5s",
                        *cards,
                        "--dir",
                        self.home(v),
                        "--name",
                        "disk",
                        "--time",
                        began,
                        "--admin",
                        "admin=" + public_key(self.seeds["admin"]),
                        *(x for s in self.sets for x in ("--set", s)),
                    )
                    for v in self.members
                )
            )
            for v in self.members:
                self.edit(
                    v,
                    "settings.json",
                    metrics=f"{HOST}:{self.metrics(v)}",
                    web={"proxy": f"http://reader-{v}@{HOST}:{self.world(v)}", "rate": 1000},
                    model={"base_url": f"http://{HOST}:{self.world(v)}/v1", "name": "stub", "key": f"reader-{v}"},
                    **{**self.settings, **self.own(self, v)},
                )
                if self.checkpoint:  # as promises/check does, so that a short run has many
                    self.edit(v, "genesis.json", checkpoint_every=int(self.checkpoint * 10**9))
                self.start(v)
            if not await self.ready(self.members, 120):
                raise Broken("the network did not start")
        except BaseException:
            await self.__aexit__()
            raise
        return self

    async def __aexit__(self, *_):
        for task in list(self.tasks):
            task.cancel()
        await self.stop()
        self.record.file.close()
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.directory, ignore_errors=True)

    async def app(self, app="acme", policies=10, places=1, template=TEMPLATE, more=None):
        """Enrols an application, and gives it policies of the example's template."""
        self.token(app)
        await self.post("admin", "/v1/applications", {"name": app, "allowance": 6000, "key": base64.b64encode(bytes.fromhex(public_key(self.seeds[app]))).decode()})
        if policies:
            await self.post(app, "/v1/templates", {"source": template.replace("name: port_closure", "name: port_" + app)})
        for first in range(0, policies, 500):
            await self.post(
                app,
                f"/v1/templates/port_{app}/contracts",
                {
                    "contracts": [
                        {
                            "id": f"{app}-{i}",
                            "cover": {"from": "2025-01-01T00:00:00Z"},
                            **(more(i) if more else {}),
                            "params": {"place": f"p{i % places}", "threshold_hours": 10, "payout": 10, "cover": 10**9, "sites": SITES},
                        }
                        for i in range(first, min(policies, first + 500))
                    ]
                },
            )

    async def batch(self, app, rows, seconds=90):
        """Sends rows until each is acknowledged."""
        until = now() + seconds
        while rows and now() < until:
            r = await self.call(app, "POST", "/v1/questions", {"questions": rows}, timeout=30)
            if r.ok:
                rows = [row for row, x in zip(rows, r.body["results"]) if x.get("problem")]
            await sleep(bool(rows))
        if rows:
            raise Broken(f"{len(rows)} rows were not taken: {r.raw[:300]}")


def own_mounts():
    """Runs the script again with a table of mounts of its own, so that none outlasts it."""
    if not os.environ.get("OWN_MOUNTS"):
        flag = "-m" if os.geteuid() == 0 else "-rm"
        if not shutil.which("unshare") or subprocess.call(["unshare", flag, "true"]):
            print("the harness failed: it needs unshare, and leave to mount a tmpfs")
            sys.exit(2)
        os.execvpe("unshare", ["unshare", flag, sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})


def onto_own_disk(folder, megabytes):
    os.rename(folder, folder + ".moved"), os.mkdir(folder)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={megabytes}m,mode=700", "none", folder], check=True)
    subprocess.run(["cp", "-a", folder + ".moved/.", folder], check=True)
    shutil.rmtree(folder + ".moved")
