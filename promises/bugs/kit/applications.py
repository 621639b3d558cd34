"""A small network of real `tallyhall node` processes, founded as operators would, with the checker's web and models.

Run from the root of a checkout. It uses 100 ports from $PORT, on a loopback address.
"""

import contextlib
import ctypes
import http.client
import http.server
import json
import os
import secrets
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback

ROOT = os.getcwd()
sys.path.insert(0, os.path.join(ROOT, "promises", "check"))
import book  # noqa: E402
from wire import HOST, iso, public_key  # noqa: E402

SITES = ["http://one.example", "http://two.example", "http://three.example"]
LONG_AGO = "2025-01-01T00:00:00Z"


class Broken(Exception):
    """The harness failed. That says nothing of the bug."""


def die_with_parent():
    ctypes.CDLL(None).prctl(1, signal.SIGKILL)


def until(what, test, seconds=60, every=0.2):
    end = time.time() + seconds
    while time.time() < end:
        if found := test():
            return found
        time.sleep(every)
    raise Broken("timed out waiting for " + what)


def fetch(port, method, path, body=None, headers=None, timeout=40):
    """Returns the status, the headers and the bytes."""
    connection = http.client.HTTPConnection(HOST, port, timeout=timeout)
    try:
        connection.request(method, path, body, headers or {})
        reply = connection.getresponse()
        return reply.status, dict(reply.getheaders()), reply.read()
    finally:
        connection.close()


class Net:
    def __init__(self, bin_dir, validators=4, checkpoint=None):
        self.binary = os.path.join(os.path.abspath(bin_dir), "tallyhall")
        self.n, self.base, self.checkpoint = validators, int(os.environ.get("PORT", 23000)), checkpoint
        self.dir = tempfile.mkdtemp(prefix="bugs-")
        self.nodes, self.others, self.servers, self.spare = {}, [], [], self.base + 40
        self.seed = secrets.token_hex(32)
        self.token = f"th_{self.seed}_acme"
        self.urls = [f"http://{HOST}:{self.api(v)}" for v in range(validators)]

    def api(self, v):
        return self.base + 1 + v

    def home(self, v, *more):
        return os.path.join(self.dir, f"v{v:02}", *more)

    def env(self, v):
        os.makedirs(memory := self.home(v) + ".memory", exist_ok=True)
        return {**os.environ, "TALLYHALL_WITNESS_DIR": memory, "TALLYHALL_TEST_WITNESS_ON_DISK": "1"}

    def spawn(self, *args, **more):
        self.others.append(process := subprocess.Popen(args, preexec_fn=die_with_parent, **more))
        return process

    def each(self, args):
        running = [
            self.spawn(self.binary, *args(v), "--dir", self.home(v), cwd=self.dir, env=self.env(v), stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) for v in range(self.n)
        ]
        for process in running:
            out = process.communicate(timeout=120)[0]
            if process.returncode:
                raise Broken(out.decode())

    def edit(self, v, name, **changes):
        with open(self.home(v, name)) as file:
            content = json.load(file)
        with open(self.home(v, name), "w") as file:
            json.dump({**content, **changes}, file)

    def tell(self, order):
        with self.telling:
            self.world.stdin.write(json.dumps(order).encode() + b"\n")
            self.world.stdin.flush()
            if not self.world.stdout.readline():
                raise Broken("the world has stopped; is its port free?")

    def found(self):
        self.telling = threading.Lock()
        self.world = self.spawn(sys.executable, "-B", os.path.join(ROOT, "promises/check/world.py"), stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.tell({"port": self.base, "seed": 1, "readers": self.n, "liars": [], "wrong": 0})
        model = f"http://{HOST}:{self.base}/v1"
        self.each(lambda v: ["init", f"v{v:02}", "--addr", f"{HOST}:{self.base + 11 + v}", "--family", f"family-{v % 3}", "--api", f"{HOST}:{self.api(v)}", "--model-url", model, "--model", "stub"])
        cards, began = [self.home(v, f"v{v:02}.card") for v in range(self.n)], iso(time.time())
        self.each(lambda v: ["found", "join", "founding", "--set", "appeal_window=5s", *cards, "--name", "check", "--admin", "acme=" + public_key(self.seed), "--time", began])
        for v in range(self.n):
            self.edit(
                v,
                "settings.json",
                slots=256,
                metrics=f"{HOST}:{self.base + 21 + v}",
                webhooks={"allow_private": True},
                web={"proxy": f"http://reader-{v}@{HOST}:{self.base}"},
                model={"base_url": model, "name": "stub", "key": f"reader-{v}"},
            )
            if self.checkpoint:
                self.edit(v, "settings.json", keep_log="20s")
                self.edit(v, "genesis.json", checkpoint_every=self.checkpoint * 10**9)
            self.start(v)
        for v in range(self.n):
            self.ready(v)
        status = self.call(0, "GET", "/v1/status")[1]
        self.network, self.public_key = status["network"], status["public_key"]
        return self

    def start(self, v):
        with open(self.home(v, "node.log"), "ab") as log:
            self.nodes[v] = self.spawn(self.binary, "node", "--dir", self.home(v), env=self.env(v), stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def ready(self, v, seconds=120):
        until(f"node {v}", lambda: self.call(v, "GET", "/readyz", timeout=3)[0] == 200, seconds)

    def kill(self, v):
        self.nodes[v].kill()
        self.nodes[v].wait()

    def stop(self):
        for process in self.others:
            if process.poll() is None:
                process.kill()
        for process in self.others:
            process.wait()
        shutil.rmtree(self.dir, ignore_errors=True)

    def call(self, v, method, path, body=None, token=None, key=None, timeout=40, headers=None):
        """With a bearer token, or with none if that is "". The status is 0 if no reply came."""
        token, headers = self.token if token is None else token, {"Content-Type": "application/json", **(headers or {})}
        if token:
            headers["Authorization"] = "Bearer " + token
        if key:
            headers["Idempotency-Key"] = key
        try:
            status, _, raw = fetch(self.api(v), method, path, body if body is None or isinstance(body, bytes) else json.dumps(body), headers, timeout)
        except (OSError, http.client.HTTPException) as error:
            return 0, {"detail": str(error)}
        try:
            return status, json.loads(raw)
        except ValueError:
            return status, {"raw": raw}

    def must(self, method, path, body=None, v=0, **more):
        for _ in range(20):
            status, reply = self.call(v, method, path, body, **more)
            if status in (200, 202):
                return reply
            if status not in (0, 429, 503):
                break
            time.sleep(1)
        raise Broken(f"{method} {path}: {status} {reply}")

    def cli(self, *args, nodes=None, token=None, timeout=200):
        """Returns the exit code, the output and the errors."""
        env = {**os.environ, "TALLYHALL_TOKEN": token or self.token, "TALLYHALL_NETWORK": self.network, "TALLYHALL_PUBLIC_KEY": self.public_key}
        where = [] if args[0] == "verify" else ["--node", ",".join(nodes or self.urls)]
        done = subprocess.run([self.binary, *args, *where], env=env, cwd=self.dir, capture_output=True, text=True, errors="replace", timeout=timeout)
        return done.returncode, done.stdout.strip(), done.stderr.strip()

    def enrol(self, name):
        seed = secrets.token_hex(32)
        code, out, err = self.cli("app", "enrol", name, public_key(seed))
        if code:
            raise Broken(out + err)
        return f"th_{seed}_{name}"

    def publish(self, source, **more):
        return self.must("POST", "/v1/templates", {"source": book.source(source) if source in book.TEMPLATES else source}, **more)["name"]

    def create(self, template, policies, **more):
        for at in range(0, len(policies), 500):
            self.must("POST", f"/v1/templates/{template}/contracts", {"contracts": policies[at : at + 500]}, **more)

    def story(self, place, hours, began=None, incident="latest"):
        said = book.closure(began or time.time() - 10 * 86400, hours)
        self.tell({"pages": {f"{site}/port/{place}/{incident}": book.page(f"{place}/{incident}", said) for site in SITES}})

    def ask(self, contract, key, args=None, **more):
        return self.must("POST", f"/v1/contracts/{contract}/questions", {"args": args or {}}, key=key, **more)["id"]

    def ended(self, id, **more):
        def look():
            q = self.must("GET", f"/v1/questions/{id}?wait=final&timeout=20s", **more)
            return q if q["status"] in ("final", "undetermined") else None

        return until("a result", look, 120)

    def serve(self, handle):
        """Starts an HTTP server, and returns its URL. handle(method, path, headers, body) gives a status, headers and bytes, or None to hang up."""

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def any(self):
                body = self.rfile.read(int(self.headers.get("Content-Length") or 0))
                reply = handle(self.command, self.path, {k.lower(): v for k, v in self.headers.items()}, body)
                if reply is None:
                    self.close_connection = True
                    return
                status, headers, raw = reply
                head = "".join(f"{k}: {v}\r\n" for k, v in headers.items() if k.lower() not in ("content-length", "transfer-encoding", "connection"))
                self.wfile.write(f"HTTP/1.1 {status} X\r\n{head}Content-Length: {len(raw)}\r\n\r\n".encode() + raw)

            do_GET = do_POST = do_DELETE = any

            def log_message(self, *args):
                pass

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 1024

            def handle_error(self, *args):
                if not isinstance(sys.exc_info()[1], OSError):
                    traceback.print_exc()

        self.spare += 1
        self.servers.append(server := Server((HOST, self.spare), Handler))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        return f"http://{HOST}:{self.spare}"

    def relay(self, v, method, path, headers, body):
        """Passes a request on to a node as it is."""
        with contextlib.suppress(OSError, http.client.HTTPException):
            return fetch(self.api(v), method, path, body or None, {k: x for k, x in headers.items() if k not in ("host", "accept-encoding")}, 150)

    def config(self, nodes=None, token=None):
        """For a program that uses an SDK."""
        return json.dumps({"nodes": nodes or self.urls, "network": self.network, "publicKey": self.public_key, "token": token or self.token})

    def shell(self, script, cwd):
        done = subprocess.run(script, shell=True, cwd=cwd, capture_output=True, text=True)
        if done.returncode:
            raise Broken(done.stdout + done.stderr)

    def typescript(self):
        """Packs and installs the checkout's SDK as its README says, and returns a folder in which programs can import it."""
        app = os.path.join(self.dir, "ts")
        shutil.copytree(os.path.join(ROOT, "sdk/typescript"), app + "-sdk", ignore=shutil.ignore_patterns("node_modules", "dist"))
        os.mkdir(app)
        self.shell("npm ci --silent --no-audit --no-fund && npm pack --silent --pack-destination ../ts", app + "-sdk")
        self.shell("npm init -y && npm install --silent --no-audit --no-fund ./*.tgz", app)
        return app

    def python(self):
        """Installs the checkout's SDK, and returns the interpreter that has it."""
        self.shell(f'"{sys.executable}" -m venv py && py/bin/pip install -q "{ROOT}/sdk/python"', self.dir)
        return os.path.join(self.dir, "py/bin/python")

    def go(self, source):
        """Builds one file against the checkout's SDK, and returns the program."""
        self.shell(f'go build -o "{self.dir}/program" "{source}"', ROOT)
        return os.path.join(self.dir, "program")


def policy(id, place="kessa", payout=1000, **more):
    return {"id": id, "params": {"sites": SITES, "place": place, "threshold": 48, "payout": payout, "limit": 10**9}, "cover": {"from": LONG_AGO}, **more}


def main(trial, validators=4, **more):
    """trial(net, control) returns whether the bug showed, and what it saw."""
    code, net = 2, None
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    signal.signal(signal.SIGALRM, lambda *_: sys.exit(2))
    signal.alarm(int(os.environ.get("LIMIT", 420)))
    try:
        net = Net(sys.argv[1], validators, **more)
        showed, saw = trial(net.found(), "--control" in sys.argv)
        print(("BUG: " if showed else "ok: ") + saw)
        code = int(bool(showed))
    except BaseException as error:
        traceback.print_exc()
        print(f"the harness failed: {error!r}")
    finally:
        if net:
            net.stop()
    sys.stdout.flush()
    os._exit(code)


def holder(net):
    """Returns a new holder's public key and token."""
    made = json.loads(subprocess.run([net.binary, "token", "holder", "--json"], capture_output=True, check=True).stdout)
    return made["public_key"], made["token"]


def write(net, name, text):
    with open(path := os.path.join(net.dir, name), "w") as file:
        file.write(text)
    return path


def must_cli(net, *args, **more):
    code, out, err = net.cli(*args, **more)
    if code:
        raise Broken(f"{args}: {out} {err}")
    return out


def day(days):
    """The date so many days from now."""
    return time.strftime("%Y-%m-%d", time.gmtime(time.time() + days * 86400))
