# mypy: disable-error-code="call-overload, index"
"""Real validators on loopback, driven by the operator's commands and the API. Run from the root of a checkout.

The web and the models are the checkout's promises/check/world.py. As that check does, it sets the genesis to a
checkpoint every 10 s, only to be quick. CHECKPOINT=60 leaves the genesis as it was founded.
"""

import base64
import ctypes
import http.client
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

CHECK = os.path.abspath("promises/check")
sys.path.insert(0, CHECK)
import book
from wire import HOST, iso, public_key, question_id

T0 = time.time()
SITES = [f"http://{s}.example" for s in ("one", "two", "three")]
DAY = 86400


def say(*words):
    print(" ".join([f"{time.time() - T0:5.0f}s", *map(str, words)]) + "\n", end="", flush=True)


def each(do, items, workers=16):
    pool = ThreadPoolExecutor(workers)
    try:
        return list(pool.map(do, list(items)))
    finally:
        pool.shutdown(wait=False, cancel_futures=True)


def within(seconds, holds, gap=0.3):
    end = time.time() + seconds
    while not (got := holds()) and time.time() < end:
        time.sleep(gap)
    return got


def until(holds, seconds=120, what=""):
    got = within(seconds, holds)
    assert got, "timed out: " + what
    return got


def orphanless():
    ctypes.CDLL(None).prctl(1, signal.SIGKILL)


class Spawner:
    """Children die with the thread that started them, so one lasting thread starts them all."""

    pool = ThreadPoolExecutor(1)

    @classmethod
    def popen(cls, *args, **more):
        return cls.pool.submit(lambda: subprocess.Popen(*args, preexec_fn=orphanless, **more)).result()


class Net:
    def __init__(self, program, folder, port=None):
        self.program, self.folder = os.path.abspath(program), Path(folder)
        self.port = port or int(os.environ.get("PORT", 21000))
        self.procs, self.others, self.members, self.env = {}, [], [], {}
        self.seeds = {app: os.urandom(32).hex() for app in ("admin", "acme", "birch", "broker")}
        self.lock = threading.Lock()
        (self.folder / "passphrase").write_text("a long passphrase for a test")
        self.world = self.spawn(sys.executable, "-B", os.path.join(CHECK, "world.py"), stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=None)
        self.tell({"port": self.port, "seed": 1, "readers": 8, "liars": [], "wrong": 0, "false_began": iso(time.time() - 9 * DAY)})

    def spawn(self, *args, **more):
        self.others.append(process := Spawner.popen([str(a) for a in args], **{"cwd": self.folder, **more}))
        return process

    def tell(self, order):
        with self.lock:
            self.world.stdin.write(json.dumps(order).encode() + b"\n")
            self.world.stdin.flush()
            return json.loads(self.world.stdout.readline())

    def api(self, v):
        return self.port + 10 + v

    def peer(self, v):
        return self.port + 30 + v

    def metrics(self, v):
        return self.port + 50 + v

    def home(self, v):
        return self.folder / f"v{v}"

    def log(self, v):
        return (self.folder / f"v{v}.log").read_text(errors="replace")

    def environment(self, v=None):
        env = {k: x for k, x in os.environ.items() if "proxy" not in k.lower()}
        env |= {"TALLYHALL_PASSPHRASE_FILE": str(self.folder / "passphrase"), "GOMAXPROCS": "2", "GOGC": "100"} | self.env
        if v is not None:
            (memory := self.folder / f"v{v}.memory").mkdir(exist_ok=True)
            env |= {"TALLYHALL_WITNESS_DIR": str(memory), "TALLYHALL_TEST_WITNESS_ON_DISK": "1"}
        return env

    def begin(self, v, *args, program=None):
        words = [program or self.program, *args] + (["--dir", self.home(v)] if v is not None else [])
        return self.spawn(*words, env=self.environment(v), stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def run(self, v, *args, timeout=120, program=None):
        process = self.begin(v, *args, program=program)
        try:
            out = process.communicate(timeout=timeout)[0]
        except subprocess.TimeoutExpired:
            process.kill()
            return -1, "TIMED OUT " + process.communicate()[0]
        return process.returncode, out

    def must(self, v, *args, **more):
        code, out = self.run(v, *args, **more)
        assert code == 0, (args, code, out)
        return out

    def cli(self, app, *args, nodes=None, timeout=120):
        flags = [f"--node=http://{HOST}:{self.api(v)}" for v in nodes or self.members] * (args[0] != "verify")
        env = self.environment() | {"TALLYHALL_TOKEN": self.token(app), "TALLYHALL_NETWORK": self.network, "TALLYHALL_PUBLIC_KEY": self.key}
        done = subprocess.run([self.program, *map(str, args), *flags], env=env, cwd=self.folder, capture_output=True, text=True, timeout=timeout)
        return done.returncode, done.stdout + done.stderr

    def settings(self, v, file="settings.json", **changes):
        path = self.home(v) / file
        now = {k: x for k, x in (json.loads(path.read_text()) | changes).items() if x is not None or k not in changes}
        if changes:
            path.write_text(json.dumps(now, indent="\t"))
        return now

    def init(self, v, **settings):
        self.must(
            v, "init", f"v{v}", "--addr", f"{HOST}:{self.peer(v)}", "--family", f"family-{v}", "--api", f"{HOST}:{self.api(v)}", "--model-url", f"http://{HOST}:{self.port}/v1", "--model", "stub"
        )
        self.settings(
            v,
            **{
                "slots": 256,
                "metrics": f"{HOST}:{self.metrics(v)}",
                "webhooks": {"allow_private": True},
                "web": {"proxy": f"http://reader-{v}@{HOST}:{self.port}"},
                "model": {"base_url": f"http://{HOST}:{self.port}/v1", "name": "stub", "key": f"reader-{v}"},
            }
            | settings,
        )
        return self.home(v) / f"v{v}.card"

    def found(self, n=4, settings=lambda v: {}):
        self.members = list(range(n))
        cards = each(lambda v: self.init(v, **settings(v)), self.members)
        admin, began = public_key(self.seeds["admin"]), iso(time.time())
        said = each(lambda v: self.must(v, "found", "join", "founding", *cards, "--name", "vault", "--admin", "admin=" + admin, "--time", began, "--set", "appeal_window=3s"), self.members)
        self.key = re.search(r"public key\s+(\S+)", said[0])[1]
        every = int(os.environ.get("CHECKPOINT", 10))
        for v in self.members:
            if every != 60:
                self.settings(v, "genesis.json", checkpoint_every=every * 10**9)
            self.start(v)
        self.ready(*self.members)
        self.network = self.status(0)["network"]
        for app in list(self.seeds)[1:]:
            self.write("admin", "/v1/applications", {"name": app, "allowance": 10**6, "key": base64.b64encode(bytes.fromhex(public_key(self.seeds[app]))).decode()})

    def start(self, v, prefix=()):
        assert not self.is_up(v)
        with open(self.folder / f"v{v}.log", "ab") as log:
            log.write(b"--- started at %.0f s\n" % (time.time() - T0))
            log.flush()
            self.procs[v] = Spawner.popen([*prefix, self.program, "node", "--dir", str(self.home(v))], env=self.environment(v), stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def is_up(self, v):
        return v in self.procs and self.procs[v].poll() is None

    def kill(self, *nodes, how=signal.SIGKILL):
        for v in nodes:
            if self.is_up(v):
                self.procs[v].send_signal(how)
        for v in nodes:
            if v in self.procs:
                self.procs.pop(v).wait(60)

    def stop(self, *nodes):
        self.kill(*nodes, how=signal.SIGTERM)

    def wipe(self, v):
        shutil.rmtree(self.home(v) / "data")

    def is_ready(self, v):
        return self.call(None, v, "/readyz", timeout=3)[0] == 200

    def ready(self, *nodes, seconds=150):
        for v in nodes:
            assert within(seconds, lambda: self.is_ready(v) or not self.is_up(v)) and self.is_up(v), f"v{v} is not ready: {self.status(v)}\n{self.log(v)[-2500:]}"

    def status(self, v):
        return self.call(None, v, "/v1/status", timeout=5)[1]

    def token(self, app):
        return app if app.startswith("th_") else f"th_{self.seeds[app]}" + ("" if app.startswith("holder:") else "_" + app)

    def new_holder(self):
        seed = os.urandom(32).hex()
        self.seeds[holder := "holder:" + public_key(seed)] = seed
        return holder

    def call(self, app, v, path, body=None, key=None, method=None, timeout=30, port=None, headers={}):
        headers = headers | ({"Authorization": "Bearer " + self.token(app)} if app else {}) | ({"Idempotency-Key": key} if key else {})
        link = http.client.HTTPConnection(HOST, port or self.api(v), timeout=timeout)
        try:
            link.request(method or ("GET" if body is None else "POST"), path, None if body is None else json.dumps(body), headers | {"Content-Type": "application/json"})
            reply = link.getresponse()
            raw = reply.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, {"error": repr(error)}
        finally:
            link.close()
        try:
            return reply.status, json.loads(raw)
        except ValueError:
            return reply.status, {"raw": raw.decode(errors="replace")}

    def sure(self, app, path, body=None, key=None, v=None, seconds=90, method=None):
        """Asks until a node gives a reply that is not in doubt."""
        end = time.time() + seconds
        while True:
            code, reply = self.call(app, random.choice([m for m in self.members if self.is_up(m)] or [0]) if v is None else v, path, body, key, method)
            if code not in (0, 429, 503) or time.time() > end:
                return code, reply
            time.sleep(0.3)

    def write(self, app, path, body=None, key=None, v=None, method=None):
        code, reply = self.sure(app, path, body, key, v, method=method)
        assert code // 100 == 2, (path, code, reply)
        return reply

    get = write

    def metric(self, v, name):
        raw = self.call(None, v, "/metrics", port=self.metrics(v), timeout=5)[1].get("raw", "")
        return sum(float(line.split()[-1]) for line in raw.splitlines() if line.startswith("tallyhall_" + name))

    def publish(self, *names, app="acme"):
        for name in names:
            self.write(app, "/v1/templates", {"source": book.source(name) if name in book.TEMPLATES else name})

    def report(self, place, incident, days_ago, hours):
        said = book.closure(time.time() - days_ago * DAY, hours) if hours else book.OPEN
        self.tell({"pages": {f"{site}/port/{place}/{incident}": book.page(f"{place}/{incident}", said) for site in SITES}})

    def insure(self, ids, template="port", app="acme", place="kessa", params={}, **more):
        terms = {"sites": SITES, "place": place, "threshold": 45.0625, "payout": 100, "limit": 10**6} | params
        self.write(app, f"/v1/templates/{template}/contracts", {"contracts": [{"id": id, "params": terms, "cover": {"from": iso(time.time() - 400 * DAY)}} | more for id in ids]})

    def ask(self, policy, key, incident="latest", app="acme", v=None, **body):
        return self.write(app, f"/v1/contracts/{policy}/questions", {"args": {"incident": incident}} | body, key, v)["id"]

    def wait(self, id, app="acme", status="final", v=None, seconds=120):
        def reached():
            code, q = self.sure(app, f"/v1/questions/{id}?wait={status}&timeout=10s", v=v, seconds=10)
            return code == 200 and q["status"] in (status, "final", "undetermined") and q

        return until(reached, seconds, f"{id} to be {status}")

    def archived(self, id_or_height, *nodes, app="acme", seconds=200):
        """Waits until these nodes have dropped a result's block from their disks."""
        height = id_or_height if isinstance(id_or_height, int) else self.wait(id_or_height, app)["proof"]["height"]
        for v in nodes:
            until(lambda: self.metric(v, "archive_dropped_height") >= height, seconds, f"v{v} to drop block {height}")

    def change(self, name, *flags, members, away=()):
        charter = re.findall("[0-9a-f]{64}", self.must(members[0], "change", "propose", name, *flags))[0]

        def join(v):
            self.must(v, "change", "join", name, "--charter", charter, *[f"--away=v{a}" for a in away], timeout=200)
            if not self.is_up(v) and v not in self.members:
                self.start(v)

        each(join, members)
        return charter

    def close(self):
        for process in [*self.procs.values(), *self.others]:
            if process.poll() is None:
                process.kill()
        for process in [*self.procs.values(), *self.others]:
            process.wait()


def main(test, limit=290):
    """test(net, control) returns whether the bug showed, and what it saw."""
    folder, net, code, saw = tempfile.mkdtemp(prefix="bugs-"), None, 2, "the harness failed"

    def late(*_):
        raise TimeoutError("the script ran out of time")

    signal.signal(signal.SIGALRM, late)
    signal.signal(signal.SIGTERM, late)
    signal.alarm(int(os.environ.get("LIMIT", limit)))
    try:
        net = Net(os.path.join(sys.argv[1], "tallyhall"), folder)
        showed, saw = test(net, "--control" in sys.argv)
        code = int(bool(showed))
    except BaseException:
        traceback.print_exc()
    finally:
        signal.alarm(0)
        if net:
            net.close()
        if os.environ.get("KEEP"):
            print("kept", folder)
        else:
            shutil.rmtree(folder, ignore_errors=True)
    print(saw, flush=True)
    os._exit(code)


def upgrade(net, new, without=(), folder="upgrade"):
    """Steps 2 to 6 of docs/UPGRADING.md."""
    up = [v for v in net.members if v not in without]
    each(lambda v: net.must(v, "emergency", "close", "network"), up)
    for attempt in range(4):
        counts = lambda: [(s.get("open"), s.get("ended")) for s in map(net.status, up)]
        before = None
        while before != (before := counts()):
            time.sleep(3)
        stamps = lambda: [(net.home(v) / "data/store/checkpoint.s2").stat().st_mtime for v in up]
        for _ in range(2 if attempt else 1):
            was = stamps()
            until(lambda: all(a != b for a, b in zip(was, stamps())), 150, "a checkpoint")
        time.sleep(1.5)
        net.stop(*up)
        if all("stopped quietly" in net.run(v, "upgrade", "--dry-run", program=new)[1] for v in up):
            break
        say("not quiet:", net.run(up[0], "upgrade", "--dry-run", program=new)[1][-300:])
        each(net.start, up)
        net.ready(*up)
    net.program = new
    said = each(lambda v: net.must(v, "upgrade", folder, *[f"--without={w}" for w in without]), up)
    each(net.start, up)
    net.ready(*up)
    each(lambda v: net.must(v, "emergency", "open", "network"), up)
    return said[0]
