"""Real validators on loopback, driven only by the operator's commands and the API. Run from the root of a checkout."""

import base64
import http.server
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

sys.path.insert(0, os.path.abspath("promises/check"))
from wire import iso, public_key

OLD_COMMIT, HOST = "b06ceb11", "127.0.0.1"
SITES = [f"http://{s}.example" for s in ("one", "two", "three")]
web = urllib.request.build_opener(urllib.request.ProxyHandler({}))
T0 = time.time()


def say(*words):
    print(" ".join([f"{time.time() - T0:5.0f}s", *map(str, words)]) + "\n", end="", flush=True)


def each(do, items):
    with ThreadPoolExecutor(48) as pool:
        return list(pool.map(do, list(items)))


def within(seconds, holds):
    end = time.time() + seconds
    while not (got := holds()) and time.time() < end:
        time.sleep(0.2)
    return got


def until(holds, seconds=120, what=""):
    got = within(seconds, holds)
    assert got, "timed out " + what
    return got


def old_program(folder):
    if os.environ.get("OLD"):
        return os.path.abspath(os.environ["OLD"])
    source = Path(folder) / "old-source"
    source.mkdir()
    subprocess.run(["tar", "-x", "-C", source], input=subprocess.run(["git", "archive", OLD_COMMIT], check=True, capture_output=True).stdout, check=True)
    subprocess.run(["go", "build", "-o", "../old-tallyhall", "./cmd/tallyhall"], cwd=source, check=True)
    return str(Path(folder) / "old-tallyhall")


def old_file(path):
    return subprocess.run(["git", "show", f"{OLD_COMMIT}:{path}"], check=True, capture_output=True, text=True).stdout


class World(http.server.BaseHTTPRequestHandler):
    """A proxy that serves pages, an honest model that repeats the facts on a page, and a webhook's receiver."""

    protocol_version = "HTTP/1.1"
    server: Any  # a Server

    def log_message(self, *_):
        pass

    def reply(self, code, body="", kind="text/plain"):
        body = body.encode()
        self.wfile.write(b"HTTP/1.1 %d X\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n%s" % (code, kind.encode(), len(body), body))

    def do_GET(self):
        if self.path.endswith("/robots.txt"):
            return self.reply(200, "User-agent: *\nCrawl-delay: 0.004\n")
        page = self.server.pages.get(self.path, 404)
        page = page() if callable(page) else page
        self.reply(page) if isinstance(page, int) else self.reply(200, page[1], page[0])

    def do_POST(self):
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        if "/hook" in self.path:
            if self.server.hooks_down:
                return self.reply(500)
            self.server.heard.append((self.path, self.headers.get("webhook-id"), body))
            return self.reply(200)
        self.server.models_free.wait()
        if '"hours": 54' in "".join(m["content"] for m in body["messages"]):  # A page that models are slow on.
            time.sleep(8)
        found = re.search(r"The record of it is (\{.*?\}) as filed", "\n".join(m["content"] for m in body["messages"]))
        text: dict[str, Any] = {"answer": json.loads(found[1]), "quote": found[0]} if found else {"answer": "not_reported", "quote": ""}
        if re.search(r"<(first|second)-\w+>|whether the text meets", json.dumps(body["messages"])):
            text = {"answer": True}
        self.reply(
            200,
            json.dumps(
                {"choices": [{"message": {"role": "assistant", "content": json.dumps(text)}, "finish_reason": "stop"}], "usage": {"prompt_tokens": len(json.dumps(body)) // 4, "completion_tokens": 20}}
            ),
            "application/json",
        )


class Server(http.server.ThreadingHTTPServer):
    request_queue_size = 512
    pages: dict
    heard: list
    hooks_down: bool
    models_free: threading.Event

    def handle_error(self, *_):
        pass


class Net:
    """It uses 60 ports."""

    def __init__(self, bin_dir, port=None, keep=None):
        self.dir = Path(keep or tempfile.mkdtemp(prefix="ops-")).absolute()
        if keep:
            shutil.rmtree(self.dir, ignore_errors=True)
            self.dir.mkdir(parents=True)
        self.keep, self.port = keep, port or int(os.environ.get("PORT", 18000))
        self.new = self.program = os.path.abspath(os.path.join(bin_dir, "tallyhall"))
        self.nodes, self.children, self.seeds, self.env, self._old = {}, [], {}, dict(os.environ, MODEL_KEY="key"), None
        self.witness = tempfile.mkdtemp(prefix="ops-", dir="/dev/shm")
        self.world = Server((HOST, self.port), World)
        self.pages = self.world.pages = {}
        self.heard = self.world.heard = []
        self.world.hooks_down, self.world.models_free = False, threading.Event()
        self.world.models_free.set()
        threading.Thread(target=self.world.serve_forever, daemon=True).start()

    @property
    def old(self):
        self._old = self._old or old_program(self.dir)
        return self._old

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for child in self.children:
            child.kill()
            child.wait()
        self.world.shutdown()
        self.world.server_close()
        shutil.rmtree(self.witness, ignore_errors=True)
        if not self.keep:
            shutil.rmtree(self.dir, ignore_errors=True)

    # Commands

    def home(self, v):
        return self.dir / f"v{v}"

    def environment(self, args):
        env = dict(self.env)
        if "--dir" in args:
            env["TALLYHALL_WITNESS_DIR"] = os.path.join(self.witness, os.path.basename(args[args.index("--dir") + 1]))
            os.makedirs(env["TALLYHALL_WITNESS_DIR"], 0o700, exist_ok=True)
        return env

    def spawn(self, *args, program=None, log=None):
        args = tuple(map(str, args))
        out = open(self.dir / log, "a") if log else subprocess.PIPE
        child = subprocess.Popen([program or self.program, *args], stdin=subprocess.DEVNULL, stdout=out, stderr=subprocess.STDOUT, text=True, cwd=self.dir, env=self.environment(args))
        self.children.append(child)
        return child

    def cli(self, *args, program=None, timeout=120):
        """Returns the exit code, or None if it did not end, and the output."""
        child = self.spawn(*args, program=program)
        try:
            out = child.communicate(timeout=timeout)[0]
            return child.returncode, out.strip()
        except subprocess.TimeoutExpired:
            child.kill()
            return None, child.communicate()[0].strip()

    def must(self, *args, **how):
        code, out = self.cli(*args, **how)
        assert code == 0, (args, code, out)
        return out

    def settings(self, v, **changes):
        file = self.home(v) / "settings.json"
        file.write_text(json.dumps(json.loads(file.read_text()) | changes))

    def init(self, v, *more, name=None):
        name = name or f"v{v}"
        self.must(
            "init",
            name,
            "--dir",
            self.home(v),
            "--addr",
            f"{HOST}:{self.port + 20 + v}",
            "--api",
            f"{HOST}:{self.port + 40 + v}",
            "--family",
            f"family-{v % 4}",
            "--model-url",
            f"http://{HOST}:{self.port}/v1",
            "--model",
            "stub",
            "--model-key-env",
            "MODEL_KEY",
            *more,
        )
        self.settings(v, web={"proxy": f"http://{HOST}:{self.port}", "rate": 200}, webhooks={"allow_private": True})
        return self.home(v) / f"{name}.card"

    def found(self, n=4, program=None, sets=("appeal_window=1s",), init=(), **settings):
        self.program = program or self.new
        cards, began = each(lambda v: self.init(v, *init), range(n)), iso(time.time())
        self.token("admin")
        out = each(
            lambda v: self.must(
                "found",
                "join",
                "founding",
                "--set",
                "appeal_window=5s",
                *cards,
                "--dir",
                self.home(v),
                "--name",
                "harbour",
                "--time",
                began,
                "--admin",
                "admin=" + public_key(self.seeds["admin"]),
                *(x for s in sets for x in ("--set", s)),
            ),
            range(n),
        )[0]
        self.env.update(TALLYHALL_NETWORK=re.findall(r"network +(\w{32,})", out)[0], TALLYHALL_PUBLIC_KEY=re.findall(r"public key +(\w+)", out)[0])
        for v in range(n):
            self.settings(v, **settings)
        self.start(*range(n))

    def launch(self, v, program=None):
        self.nodes[v] = self.spawn("node", "--dir", self.home(v), log=f"v{v}.log", program=program)

    def ready(self, v):
        return self.send("/readyz", v=v, timeout=3)[0] == 200

    def start(self, *vs):
        for v in vs:
            self.launch(v)
        until(lambda: all(map(self.ready, vs)), what=f"starting {vs}")

    def stop(self, *vs, how=signal.SIGTERM):
        for v in vs:
            self.nodes[v].send_signal(how)
        for v in vs:
            self.nodes.pop(v).wait()

    def reboot(self, v):
        """What a reboot does to a stopped node: its note in memory is gone."""
        shutil.rmtree(os.path.join(self.witness, f"v{v}"), ignore_errors=True)

    @property
    def up(self):
        return sorted(v for v, p in list(self.nodes.items()) if p.poll() is None)

    def log(self, v, lines=6):
        return "\n".join((self.dir / f"v{v}.log").read_text().splitlines()[-lines:]).replace(str(self.dir), "")

    def order(self, action, *targets):
        each(lambda job: self.must("emergency", action, job[0], "--dir", self.home(job[1])), [(t, v) for t in targets for v in self.up])

    def propose(self, folder, *flags, by=None):
        return re.findall("[0-9a-f]{64}", self.must("change", "propose", folder, "--dir", self.home(self.up[0] if by is None else by), *flags))[0]

    def change(self, folder, *flags, who=None, away=(), new=()):
        charter = self.propose(folder, *flags)

        def join(v):
            out = self.must("change", "join", folder, "--dir", self.home(v), "--charter", charter, *(["--away", ",".join(away)] if away else []))
            if v in new:
                self.launch(v)
            return out

        each(join, [*(who or self.up), *new])
        return charter

    def checkpoint(self):
        """Returns once every running node of the old release has saved one that was taken after now."""
        since, files = time.time() + 4, [self.home(v) / "data/store/checkpoint.zst" for v in self.up]
        until(lambda: all(f.exists() and f.stat().st_mtime > since for f in files), 150, "for a checkpoint")

    def quiet_stop(self, apps):
        self.order("suspend", *apps)
        self.checkpoint()
        were = self.up
        self.stop(*were)
        return were

    def convert(self, vs, folder="upgrade", without=(), timeout=120):
        return each(lambda v: self.cli("upgrade", folder, "--dir", self.home(v), *(["--without", ",".join(map(str, without))] if without else []), program=self.new, timeout=timeout), vs)

    def upgrade(self, apps, without=(), resume=True):
        """Steps 2 to 6 of docs/UPGRADING.md."""
        vs = self.quiet_stop(apps)
        for attempt in range(3):
            self.folder = f"upgrade{attempt or ''}"
            done = self.convert(vs, self.folder, without, 60)
            if all(code == 0 for code, _ in done):
                break
            assert any("did not stop quietly" in out for _, out in done) and attempt < 2, done
            say("not quiet:", done)
            self.start(*vs)
            self.checkpoint()
            self.stop(*vs)
        self.program = self.new
        self.start(*vs)
        if resume:
            self.order("resume", *apps)
        return done[0][1]

    # The API

    def token(self, app):
        return app if app.startswith("th_") else f"th_{self.seeds.setdefault(app, os.urandom(32).hex())}_{app}"

    def url(self, v):
        return f"http://{HOST}:{self.port + 40 + v}"

    def send(self, path, body=None, key="", app="acme", v=None, timeout=45, method=None):
        headers = {"Authorization": "Bearer " + self.token(app)} if app and not path.startswith(("/readyz", "/v1/status")) else {}
        headers |= {"Idempotency-Key": key} if key else {}
        request = urllib.request.Request(self.url(self.up[0] if v is None else v) + path, None if body is None else json.dumps(body).encode(), headers, method=method)
        try:
            try:
                with web.open(request, timeout=timeout) as reply:
                    code, text = reply.status, reply.read()
            except urllib.error.HTTPError as refusal:
                code, text = refusal.code, refusal.read()
        except (OSError, http.client.HTTPException):
            return 0, {}
        try:
            return code, json.loads(text)
        except ValueError:
            return code, {"text": text.decode()}

    def call(self, path, body=None, key="", **how):
        key = key or (os.urandom(8).hex() if body is not None else "")
        for _ in range(40):
            code, reply = self.send(path, body, key, **how)
            if code not in (0, 429, 503):
                break
            time.sleep(0.5)
        assert code // 100 == 2, (path, code, reply)
        return reply

    def enrol(self, app="acme", allowance=60):
        self.token(app)
        self.call("/v1/applications", {"name": app, "allowance": allowance, "key": base64.b64encode(bytes.fromhex(public_key(self.seeds[app]))).decode()}, app="admin")

    def publish(self, source, **how):
        return self.call("/v1/templates", {"source": source}, **how)

    def insure(self, id, template, params, app="acme", **more):
        return self.call("/v1/contracts", {"id": id, "template": template, "params": params, "cover": {"from": "2025-01-01T00:00:00Z"}} | more, app=app)

    def wait(self, id, status="final", seconds=60, **how):
        end = time.time() + seconds
        while True:
            q = self.call(f"/v1/questions/{id}?wait={status}&timeout=10s", **how)
            if q["status"] in (status, "final", "undetermined") or time.time() > end:
                return q

    def ask(self, policy, args=None, key="", wait="final", app="acme", seconds=60, **body):
        q = self.call(f"/v1/contracts/{policy}/questions", {"args": args or {}} | body, key, app=app)
        return self.wait(q["id"], wait, seconds, app=app) if wait else q

    # The world

    def report(self, path, sites=SITES, **facts):
        for site in sites:
            self.pages[site + path] = [
                "text/html; charset=utf-8",
                f"""<!doctype html><html><head><title>News</title></head><body><article><h1>News</h1>
<p>The record of it is {json.dumps(facts)} as filed, the officer in charge said in a notice to the public.</p>
<p>Readers were told to keep in touch with the office, and to expect some queues for the rest of the week, as is usual.</p></article></body></html>""",
            ]

    def data(self, url, value):
        self.pages[url] = ["application/json", json.dumps(value)]


def article(**facts):
    net: Any = type("Pages", (), {"pages": {}})
    Net.report(net, "", [""], **facts)
    return net.pages[""]


def brief(q):
    return {k: q[k] for k in ("status", "outcome", "answer", "award", "paid", "note", "notes", "cause", "policy_version") if q.get(k) not in (None, "")}


def main(test):
    """test(net, control) returns whether the bug showed, and what it saw."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with Net(sys.argv[1], keep=os.environ.get("KEEP")) as net:
            failed, saw = test(net, "--control" in sys.argv)
        print(("BUG: " if failed else "OK: ") + saw.replace(str(net.dir), ""), flush=True)
        os._exit(int(failed))
    except BaseException:
        traceback.print_exc()
        print("HARNESS FAILED", flush=True)
        os._exit(2)


def one_result(net, n=4, **how):
    net.found(n, **how)
    net.enrol()
    net.publish(open("examples/port_closure.yaml").read())
    net.insure("policy", "port_closure", {"sites": SITES, "place": "kessa", "threshold_hours": 48, "payout": 5000, "cover": 20000})
    net.report("/port/kessa/latest", closed=True, began="2025-06-10T06:00:00Z", hours=70)
    result = net.ask("policy")
    assert result["status"] == "final", result
    return result
