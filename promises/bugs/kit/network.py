"""A real network of four validators on loopback. It is stopped when the script ends."""

import atexit
import signal
import time
import urllib.request
from kit.read import ENV, TALLYHALL, broken, folder, free_port, json, re, subprocess, sys, tallyhall, write


class Network:
    def __init__(self, model_url, **model_settings):
        self.home, self.nodes, self.apis = folder(), [], []
        atexit.register(self.stop)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        names = ["ada", "ben", "cho", "dia"]
        admin = re.search(r"\S{40,}", self.must("app", "keygen", "admin.key")).group(0)
        for n, name in enumerate(names):
            self.apis.append("127.0.0.1:%d" % free_port())
            self.must("init", name, "--dir", name, "--addr", "127.0.0.1:%d" % free_port(), "--api", self.apis[-1], "--family", "mock%d" % (n % 2), "--model", "mock", "--model-url", model_url)
            path = self.home / name / "settings.json"
            settings = json.loads(path.read_text())
            settings["web"] = {**(settings.get("web") or {}), "allow_private": True, "rate": 50}
            settings["webhooks"] = {"allow_private": True}
            settings["model"].update(model_settings)
            path.write_text(json.dumps(settings))
        (self.home / "shared").mkdir()
        cards = ["%s/%s.card" % (name, name) for name in names]
        joins = [self.start(name + ".join", "found", "join", "shared", *cards, "--dir", name, "--name", "test", "--admin", "admin=" + admin, "--set", "appeal_window=2s") for name in names]
        if any(join.wait(120) for join in joins):
            broken("the founding failed: " + (self.home / "ada.join.log").read_text())
        said = (self.home / "ada.join.log").read_text()
        self.flags = [
            "--app",
            "admin",
            "--key-file",
            str(self.home / "admin.key"),
            "--network",
            re.search(r"^network +(\S+)", said, re.M).group(1),
            "--public-key",
            re.search(r"^public key +(\S+)", said, re.M).group(1),
        ]
        for name, api in zip(names, self.apis):
            self.start(name, "node", "--dir", name)
            self.flags += ["--node", "http://" + api]
        for api in self.apis:
            self.await_node(api)

    def await_node(self, api):
        for _ in range(300):
            try:
                return urllib.request.build_opener(urllib.request.ProxyHandler({})).open("http://%s/v1/status" % api, timeout=2).read()
            except OSError:
                time.sleep(0.2)
        broken("a node did not start: " + (self.home / "ada.log").read_text()[-1500:])

    def start(self, log, *args):
        with open(self.home / (log + ".log"), "w") as out:
            env = {**ENV, "GOMAXPROCS": "1", "TALLYHALL_WITNESS_DIR": str(folder())}
            self.nodes.append(subprocess.Popen([TALLYHALL, *args], cwd=self.home, env=env, stdout=out, stderr=out))
        return self.nodes[-1]

    def must(self, *args):
        done = tallyhall(*args, cwd=self.home, timeout=180)
        if done.returncode:
            broken("%s failed: %s" % (" ".join(args[:2]), done.stdout + done.stderr))
        return done.stdout

    def call(self, *args, timeout=400):
        return tallyhall(*args, *self.flags, cwd=self.home, timeout=timeout)

    def policy(self, template, name, params, *flags):
        write(self.home, {"t.yaml": template})
        self.must("contract", "publish", "t.yaml", *self.flags)
        self.must("contract", "create", re.search(r"^name: (\S+)", template, re.M).group(1), name, json.dumps(params), *flags, *self.flags)

    def stop(self):
        for node in self.nodes:
            node.kill()
            node.wait()
