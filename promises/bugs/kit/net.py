"""Four real validators, founded as an operator would, and the checker's web and models. Run from the root of a checkout."""
import asyncio
import base64
import json
import os
import random
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
import traceback
sys.dont_write_bytecode = True
os.environ["PYTHONDONTWRITEBYTECODE"] = "1"
sys.path.insert(0, os.path.abspath("promises/check"))
import book
from cluster import Broken, Child, Cluster, die_with_parent
from wire import HOST, Record, iso, now, public_key, question_id, unix
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
sleep, HOUR, DAY = asyncio.sleep, 3600, 86400
SITES = [f"http://{s}.example" for s in ("one", "two", "three", "four", "five")]


def example(name):
    return open(f"examples/{name}.yaml").read()


def quakes(*shocks):
    """A feed of (Unix time, magnitude) pairs."""
    return {"type": "FeatureCollection", "features": [
        {"properties": {"mag": m, "time": int(t) * 1000, "type": "earthquake", "status": "reviewed"}, "geometry": {"coordinates": [10, 10, 5]}} for t, m in shocks]}


class Net(Cluster):
    def __init__(self, bin_dir, n=4, sets=(), settings=None, checkpoint=None):
        directory = tempfile.mkdtemp(prefix="pay-")
        super().__init__(os.path.abspath(bin_dir + "/tallyhall"), directory, n, int(os.environ.get("PORT", 20000)), Record(directory + "/exits.jsonl"))
        self.sets, self.settings, self.checkpoint, self.seeds, self.keys = sets, settings or {}, checkpoint, {}, 0

    def token(self, app):
        return app if app.startswith("th_") else f"th_{self.seeds.setdefault(app, os.urandom(32).hex())}_{app}"

    async def call(self, app, method, path, body=None, key=None, timeout=40, tries=90, node=None):
        """Sends again after any doubt, under one key."""
        if method != "GET" and not key:
            self.keys += 1
            key = f"k{self.keys}"
        for _ in range(tries):
            r = await self.http.call(random.choice(self.members) if node is None else node, method, path, self.token(app), body, key, timeout)
            if not r.doubt:
                return r
            await sleep(.7)
        raise Broken(f"{method} {path}: {r.code} {r.raw[:300]}")

    async def post(self, app, path, body=None, key=None):
        r = await self.call(app, "POST", path, {} if body is None else body, key)
        if not r.ok:
            raise Broken(f"POST {path}: {r.code} {r.raw[:600]}")
        return r.body

    async def get(self, app, path, node=None):
        r = await self.call(app, "GET", path, node=node)
        if not r.ok:
            raise Broken(f"GET {path}: {r.code} {r.raw[:600]}")
        return r.body

    async def all(self, app, path, member, node=None):
        rows, cursor = [], ""
        while True:
            page = await self.get(app, f"{path}{'&' if '?' in path else '?'}limit=1000" + (cursor and "&cursor=" + cursor), node)
            rows += page[member] or []
            if not (cursor := page.get("next")):
                return rows

    async def __aenter__(self):
        try:
            for v in self.members[::3]:
                world = os.path.join(os.path.dirname(os.path.abspath(__file__)), "bounds.py")
                self.worlds.append(await Child().start(world, {"port": self.world(v), "seed": 1, "readers": len(self.members), "liars": [], "wrong": 0}))
            cards, began, _ = await asyncio.gather(*map(self.init, self.members)), iso(now()), self.token("admin")
            await asyncio.gather(*(self.must("found", "join", "founding", "--set", "appeal_window=5s", *cards, "--dir", self.home(v), "--name", "pay", "--time", began,
                                             "--admin", "admin=" + public_key(self.seeds["admin"]), *(x for s in self.sets for x in ("--set", s))) for v in self.members))
            for v in self.members:
                self.edit(v, "settings.json", metrics=f"{HOST}:{self.metrics(v)}", web={"proxy": f"http://reader-{v}@{HOST}:{self.world(v)}"},
                          model={"base_url": f"http://{HOST}:{self.world(v)}/v1", "name": "stub", "key": f"reader-{v}"}, **self.settings)
                if self.checkpoint:
                    self.edit(v, "genesis.json", checkpoint_every=self.checkpoint * 10 ** 9)
                self.start(v)
            if not await self.ready(self.members, 120):
                raise Broken("the network did not start")
            self.status = (await self.http.call(0, "GET", "/v1/status")).body
        except BaseException:
            await self.__aexit__()
            raise
        return self

    async def __aexit__(self, *_):
        try:
            self.reap()
            self.record.file.close()
            print(open(self.directory + "/exits.jsonl").read(), end="")
        finally:
            await self.stop()
            shutil.rmtree(self.directory, ignore_errors=True)

    async def enrol(self, *apps):
        for app in apps:
            self.token(app)
            await self.post("admin", "/v1/applications", {"name": app, "allowance": 600, "key": base64.b64encode(bytes.fromhex(public_key(self.seeds[app]))).decode()})

    async def publish(self, app, source):
        return await self.post(app, "/v1/templates", {"source": source})

    async def create(self, app, template, policies):
        for i in range(0, len(policies), 400):
            await self.post(app, f"/v1/templates/{template}/contracts", {"contracts": policies[i:i + 400]})

    async def data(self, pages):
        """Serves JSON at each address, or 404 for None."""
        await self.tell({"pages": {url: None if doc is None else ["application/json", json.dumps(doc)] for url, doc in pages.items()}})

    async def ended(self, app, id):
        for _ in range(10):
            if (q := await self.get(app, f"/v1/questions/{id}?wait=final&timeout=20s"))["status"] in ("final", "undetermined"):
                return q
        raise Broken(f"a question did not end: {q}")

    async def decide(self, app, policy, args=None):
        return await self.ended(app, (await self.post(app, f"/v1/contracts/{policy}/questions", {"args": args or {}}))["id"])

    async def claims(self, app, policy):
        return await self.all(app, f"/v1/contracts/{policy}/questions", "questions")

    async def paid(self, app, policy):
        return sum(q["paid"] for q in await self.claims(app, policy))

    async def watch(self, app, policy):
        return (await self.get(app, f"/v1/contracts/{policy}")).get("watch") or {}

    async def checks(self, app, policy, n):
        """Waits until so many more checks have given an answer."""
        seen, give_up = {None, (await self.watch(app, policy)).get("checked_at")}, now() + 60 + 15 * n
        n += len(seen)
        while len(seen) < n:
            if now() > give_up:
                raise Broken(f"the watch does not check: {await self.watch(app, policy)}")
            await sleep(1)
            seen.add((await self.watch(app, policy)).get("checked_at"))

    async def cli(self, app, *args):
        env = {**os.environ, "TALLYHALL_TOKEN": self.token(app), "TALLYHALL_NETWORK": self.status["network"], "TALLYHALL_PUBLIC_KEY": self.status["public_key"]}
        nodes = [] if args[0] == "verify" else ["--node", ",".join(f"http://{HOST}:{self.api(v)}" for v in self.members)]
        p = await asyncio.create_subprocess_exec(self.binary, *args, *nodes, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, env=env, cwd=self.directory, preexec_fn=die_with_parent)
        out, _ = await p.communicate()
        return p.returncode, out.decode().strip()


def brief(q):
    return {k: q[k] for k in ("key", "status", "answer", "award", "paid", "note", "policy_version", "cause", "reason") if k in q}


def main(test, seconds=280, **how):
    """test(net, control) returns whether the bug showed, and a line on what it saw."""
    async def run():
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
        async with Net(sys.argv[1], **how) as net:
            return await asyncio.wait_for(test(net, "--control" in sys.argv), seconds)
    try:
        shown, line = asyncio.run(run())
    except BaseException as e:
        traceback.print_exc()
        print("HARNESS FAILED:", repr(e)[:300])
        sys.exit(2)
    print(("BUG: " if shown else "OK: ") + line)
    sys.exit(int(bool(shown)))
