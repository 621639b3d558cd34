"""Starts the unchanged programs in a temporary folder, and ends them."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request

from kit.mock import Mock, article

PORT = int(os.environ.get("PORT", "7800"))
SITES = ["http://harbour-times.example", "http://coast-herald.example", "http://daily-wire-service.example"]


class Rig:
    def __init__(self):
        self.bin = os.path.abspath(os.path.join(sys.argv[1], "tallyhall"))
        self.control = "--control" in sys.argv[2:]
        self.checkout = os.getcwd()
        self.dir = tempfile.mkdtemp(prefix="bugs-")
        self.env = {k: v for k, v in os.environ.items() if not k.startswith("TALLYHALL_") and "proxy" not in k.lower()}
        self.env["MODEL_KEY"] = "secret-key"
        self.procs, self.nodes, self.access = [], {}, []

    def path(self, name):
        return os.path.join(self.dir, name)

    def write(self, name, text):
        os.makedirs(os.path.dirname(self.path(name)), exist_ok=True)
        with open(self.path(name), "w") as f:
            f.write(text)

    def attempt(self, *args, timeout=120, env=None):
        return subprocess.run([self.bin, *args], cwd=self.dir, env={**self.env, **(env or {})}, capture_output=True, text=True, timeout=timeout, stdin=subprocess.DEVNULL)

    def run(self, *args, **more):
        done = self.attempt(*args, **more)
        if done.returncode:
            raise RuntimeError(f"{args} exited {done.returncode}: {done.stdout[-300:]} {done.stderr[-500:]}")
        return done.stdout

    def start(self, log, *args):
        p = subprocess.Popen([self.bin, *args], cwd=self.dir, env=self.env, stdout=open(self.path(log), "a"), stderr=subprocess.STDOUT, stdin=subprocess.DEVNULL, start_new_session=True)
        self.procs.append(p)
        return p

    def until(self, what, test, seconds=60):
        end = time.time() + seconds
        while time.time() < end:
            if found := test():
                return found
            time.sleep(0.3)
        raise RuntimeError("timed out: " + what)

    def get(self, port, path):
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.0.1:{port}{path}", timeout=5) as r:
                return r.status, r.read().decode()
        except urllib.error.HTTPError as e:
            return e.code, e.read().decode()
        except OSError:
            return 0, ""

    def dev(self, *flags):
        p = self.start("dev.log", "dev", "--validators", "4", "--port", str(PORT), *flags)
        self.until("dev", lambda: "Ctrl-C" in open(self.path("dev.log")).read(), 90)
        return p

    def init(self, name, i, folder=None):
        self.run(
            "init",
            name,
            "--dir",
            folder or name,
            "--addr",
            f"127.0.0.1:{PORT + 10 + i}",
            "--api",
            f"127.0.0.1:{PORT + i}",
            "--metrics",
            f"127.0.0.1:{PORT + 20 + i}",
            "--family",
            f"f{i}",
            "--model-url",
            f"http://127.0.0.1:{PORT + 30}/v1",
            "--model",
            f"m{i}",
            "--model-key-env",
            "MODEL_KEY",
            "--proxy",
            f"http://127.0.0.1:{PORT + 30}",
        )

    def found(self, window="2s", start=4):
        """Four operators, with a mock model and a mock web. The insurer acme has published port_closure."""
        self.mock = Mock(PORT + 30)
        self.mock.pages["/port/kessa/latest"] = article("The port closed on 2025-06-01T10:00:00Z for 53 hours.")
        self.names = ["ada", "ben", "cho", "dia"]
        for i, name in enumerate(self.names):
            self.init(name, i)
        admin = self.run("app", "keygen", "admin.key").strip()
        cards = [f"{n}/{n}.card" for n in self.names]
        for p in [self.start(n + ".joined", "found", "join", "shared", *cards, "--dir", n, "--name", "harbour", "--admin", "admin=" + admin, "--set", "appeal_window=" + window) for n in self.names]:
            if p.wait(90):
                raise RuntimeError("the founding failed")
        said = {line.split()[0]: line.split()[-1] for line in open(self.path("ada.joined")) if line.strip()}
        self.env.update(TALLYHALL_NETWORK=said["network"], TALLYHALL_PUBLIC_KEY=said["public"])
        for name in self.names[:start]:
            self.up(name)
        if start < 3:
            return
        for i in range(start):
            self.until("ready", lambda: self.get(PORT + i, "/readyz")[0] == 200)
        self.urls = ["--node", ",".join(f"http://127.0.0.1:{PORT + i}" for i in range(4))]
        self.enrol("acme")
        self.access = self.urls + ["--app", "acme", "--key-file", "acme.key"]
        self.acme("contract", "publish", os.path.join(self.checkout, "examples/port_closure.yaml"))

    def enrol(self, name):
        self.run("app", "enrol", name, self.run("app", "keygen", name + ".key").strip(), *self.urls, "--app", "admin", "--key-file", "admin.key")
        return self.urls + ["--app", name, "--key-file", name + ".key"]

    def up(self, name):
        self.nodes[name] = self.start(name + ".log", "node", "--dir", name)

    def down(self, name):
        self.nodes[name].terminate()
        self.nodes[name].wait(30)

    def acme(self, *args, **more):
        return self.run(*args, *self.access, **more)

    def policy(self, name, *flags, place="kessa"):
        self.acme(
            "contract",
            "create",
            "port_closure",
            name,
            json.dumps({"place": place, "sites": SITES, "threshold_hours": 48, "payout": 5000, "cover": 20000}),
            "--cover-from",
            "2025-01-01T00:00:00Z",
            *flags,
        )

    def close(self):
        for sig in (signal.SIGTERM, signal.SIGKILL):
            for p in self.procs:
                try:
                    os.killpg(p.pid, sig)
                except ProcessLookupError:
                    pass
            for p in self.procs:
                try:
                    p.wait(10)
                except subprocess.TimeoutExpired:
                    pass
        shutil.rmtree(self.dir, ignore_errors=True)


def main(test):
    """The test returns whether the bug shows, and what it saw."""

    def stop(*a):
        raise RuntimeError("stopped, or out of time")

    signal.signal(signal.SIGALRM, stop)
    signal.signal(signal.SIGTERM, stop)
    signal.alarm(280)
    rig, code, saw = None, 2, "the harness failed"
    try:
        rig = Rig()
        shows, saw = test(rig)
        code = 1 if shows else 0
    except BaseException:
        traceback.print_exc()
    finally:
        signal.alarm(0)
        if rig:
            rig.close()
    print(saw)
    sys.exit(code)
