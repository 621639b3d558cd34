# mypy: disable-error-code="union-attr"
"""A network of real validators for the core's trials. It uses the checkout's promises/check for the processes, the web and the models."""

import asyncio
import base64
import fcntl
import json
import os
import random
import resource
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import traceback

KIT = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, os.path.join(os.getcwd(), "promises", "check"))
import book
import cluster
from cluster import Broken, Child
from wire import ENDED, HOST, Http, compact, iso, now, public_key, question_id, unix

DAY = 86400
SITES = [f"http://paper-{i}.example" for i in range(3)]


def template(name, window=4, **differs):
    """A window of None is the network's default, two hours."""
    book.TEMPLATES[name] = {**book._USUAL, "window": window, **differs}
    return book.source(name).replace("appeal_window: Nones\n", "")


def pages(subject, began, hours):
    return {f"{site}/port/{subject}": book.page(subject, book.closure(began, hours)) for site in SITES}


class Notes:
    def __init__(self, path):
        self.file, self.exits = open(path, "w"), []

    def note(self, op, **facts):
        if op == "exit":
            self.exits.append(facts)
        self.file.write(compact({"op": op, **facts}) + "\n")


class Net(cluster.Cluster):
    """Founded with an operator's commands and defaults. `checkpoints` alone is not an operator's setting: it only makes snapshots come sooner."""

    def __init__(self, bins, directory, n=4, port=None, relays=True, settings=None, sets=(), checkpoints=None, env=None, spare=0):
        cluster.SPARE = spare
        super().__init__(os.path.join(os.path.abspath(bins), "tallyhall"), directory, n, port or int(os.environ.get("PORT", 20000)), Notes(os.path.join(directory, "record.jsonl")))
        self.use_relays, self.settings, self.sets, self.checkpoints, self.env = relays, settings or {}, sets, checkpoints, env or {}
        self.seeds = {app: os.urandom(32).hex() for app in ("admin", "acme", "birch", "broker")}
        self.note = self.record.note

    def environment(self, home):
        return {**super().environment(home), "GOGC": "100", "GOMAXPROCS": "2", **self.env}

    def world(self, v):
        return self.api(0) + 3 * self.places

    def configure(self, v):
        routes = {"routes": {b: f"{HOST}:{self.relay(v, b)}" for b in range(self.places) if b != v}} if self.use_relays else {}
        self.edit(
            v,
            "settings.json",
            **{
                **dict(
                    metrics=f"{HOST}:{self.metrics(v)}",
                    webhooks={"allow_private": True},
                    web={"proxy": f"http://reader-{v}@{HOST}:{self.world(v)}"},
                    model={"base_url": f"http://{HOST}:{self.world(v)}/v1", "name": "stub", "key": f"reader-{v}"},
                ),
                **routes,
                **self.settings,
            },
        )

    async def up(self, wrong=0):
        self.worlds = [await Child().start("world.py", dict(port=self.world(0), seed=1, readers=len(self.members), liars=[], wrong=wrong, false_began=iso(now() - 6 * DAY)))]
        if self.use_relays:
            self.relays = [await Child().start(os.path.join(KIT, "links.py"), [[self.relay(a, b), self.peer(b), a, b] for a in range(self.places) for b in range(self.places) if a != b])]
        cards, began = await asyncio.gather(*map(self.init, self.members)), iso(now())
        await asyncio.gather(
            *(
                self.must(
                    "found",
                    "join",
                    "founding",
                    *cards,
                    "--dir",
                    self.home(v),
                    "--name",
                    "core",
                    "--admin",
                    "admin=" + public_key(self.seeds["admin"]),
                    "--time",
                    began,
                    *(f"--set={s}" for s in self.sets),
                )
                for v in self.members
            )
        )
        for v in self.members:
            self.configure(v)
            if self.checkpoints:
                self.edit(v, "genesis.json", checkpoint_every=self.checkpoints * 10**9)
            self.start(v)
        if not await self.ready(self.members, 120):
            raise Broken("the network did not start")
        self.status = (await self.http.call(0, "GET", "/v1/status")).body
        await asyncio.gather(
            *(
                self.sure("admin", "POST", "/v1/applications", {"name": app, "allowance": 10**6, "key": base64.b64encode(bytes.fromhex(public_key(self.seeds[app]))).decode()})
                for app in ("acme", "birch", "broker")
            )
        )
        return self

    async def shape(self, ways):
        await self.relays[0].tell({"shape": {f"{a}>{b}": how for (a, b), how in ways.items()}})

    def token(self, app):
        return app and (app if app.startswith("th_") else f"th_{self.seeds[app]}_{app}")

    def call(self, app, method, path, body=None, key=None, node=None, timeout=8, headers=None):
        return self.http.call(random.choice(self.members) if node is None else node, method, path, self.token(app), body, key, timeout, headers)

    async def sure(self, app, method, path, body=None, key=None, node=None, seconds=90, timeout=8):
        """Tries until there is a sure reply, which must be a success."""
        until = now() + seconds
        while (reply := await self.call(app, method, path, body, key, node, timeout)).doubt and now() < until:
            await asyncio.sleep(0.2)
        if not reply.ok:
            raise Broken(f"{method} {path} got {reply.code} {reply.raw[:300]}")
        return reply.body

    async def publish(self, name, window=4, **differs):
        await self.sure("acme", "POST", "/v1/templates", {"source": template(name, window, **differs)})

    async def policies(self, name, ids, place="kessa", owner="acme", **more):
        await self.sure(
            owner,
            "POST",
            f"/v1/templates/{name}/contracts",
            {
                "contracts": [
                    {
                        "id": i,
                        "askers": ["broker"],
                        "cover": {"from": "2001-01-01T00:00:00Z"},
                        "params": {"sites": SITES, "place": place, "threshold": 45.0625, "payout": 1000, "limit": 10**12},
                        **more,
                    }
                    for i in ids
                ]
            },
        )

    async def story(self, subject, hours=55, began=None):
        await self.tell({"pages": pages(subject, began or int(now()) - 20 * DAY, hours)})

    def log(self, v):
        with open(self.home(v, "node.log"), errors="replace") as file:
            return file.read()


class OnDisks(Net):
    """Each validator's directory is on an ext4 disk of its own, which can fill up or lose its power. It needs root, and `own_mounts()` first."""

    SIZE, OPTIONS = 600 << 20, "loop,data=writeback,noauto_da_alloc"

    def disk(self, v):
        return os.path.join(self.directory, f"disk{v}")

    def home(self, v, *more):
        return self.disk(v) + ".log" if more == ("node.log",) else os.path.join(self.disk(v), f"v{v:02}", *more)

    def environment(self, home):
        return super().environment(os.path.dirname(home))

    async def reboot(self, v):
        await self.remove(self.disk(v) + ".memory")

    def mount(self, v):
        subprocess.run(["mount", "-o", self.OPTIONS, self.disk(v) + ".img", self.disk(v)], check=True)

    async def init(self, v):
        os.mkdir(self.disk(v))
        with open(self.disk(v) + ".img", "wb") as image:
            image.truncate(self.SIZE)
        subprocess.run(["mkfs.ext4", "-q", "-F", "-m0", "-b4096", self.disk(v) + ".img"], check=True)
        self.mount(v)
        return await super().init(v)

    async def up(self, wrong=0):
        await super().up(wrong)
        await asyncio.to_thread(subprocess.run, ["sync", "-f", *map(self.disk, self.members)])  # The rig's own edits of the settings.
        return self

    async def stop(self):
        await super().stop()
        subprocess.run(["umount", "-ql", *map(self.disk, range(self.places))])

    def unplug(self, nodes):
        """Kills them, and drops all that they had not synced."""
        dying = [self.processes.pop(v) for v in nodes if v in self.processes]
        for p in dying:
            p.kill()
        for v in nodes:
            fcntl.ioctl(fd := os.open(self.disk(v), os.O_RDONLY), 0x8004587D, struct.pack("I", 2))  # FS_IOC_SHUTDOWN, with no flush
            os.close(fd)
        return dying

    async def plug(self, nodes, dying):
        await asyncio.to_thread(lambda: [p.wait() for p in dying])
        for v in nodes:
            await asyncio.to_thread(subprocess.run, ["umount", self.disk(v)], check=True)
            await asyncio.to_thread(self.mount, v)
            await self.reboot(v)


def own_mounts():
    """Starts this script again in a mount namespace of its own, whose disks go when it ends."""
    if not os.environ.get("OWN_MOUNTS"):
        os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})


def main(trial, limit=280):
    """Runs `async trial(make, control)`, which returns (whether the bug showed, what it saw)."""
    nets, directory = [], tempfile.mkdtemp(prefix="bugs-")
    resource.setrlimit(resource.RLIMIT_NOFILE, (min(resource.getrlimit(resource.RLIMIT_NOFILE)[1], 65536),) * 2)

    async def make(*args, wrong=0, kind=Net, **more):
        nets.append(kind(sys.argv[1], directory, *args, **more))
        return await nets[-1].up(wrong)

    async def play():
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
        try:
            return await asyncio.wait_for(trial(make, "--control" in sys.argv), limit)
        finally:
            for net in nets:
                await net.stop()

    try:
        showed, said = asyncio.run(play())
        code = int(bool(showed))
    except BaseException as e:
        traceback.print_exc()
        code, said = 2, f"the harness failed: {e!r}"
    if os.environ.get("KEEP"):
        print("kept", directory)
    else:
        shutil.rmtree(directory, ignore_errors=True)
    print(said, flush=True)
    sys.exit(code)
