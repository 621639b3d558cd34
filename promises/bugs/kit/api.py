"""A network of real validators with the settings that `tallyhall init` writes, and a web and a model in this process.
Run from the root of a checkout. PORT is the first port. Every fetch goes to the proxy here, so nothing leaves the machine."""

import asyncio
import base64
import json
import os
import re
import resource
import shutil
import signal
import sys
import tempfile
import traceback

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.abspath("promises/check"))
from cluster import Cluster
from wire import HOST, H, Http, Record, Reply, compact, iso, now, public_key, question_id, request_digest, sign, signed_bundle, signed_headers

sleep = asyncio.sleep
SITES = [f"http://{s}.example" for s in ("one", "two", "three")]
CONTROL = "--control" in sys.argv
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def article(text):
    return f"""<!doctype html><html><head><title>News of the port</title></head><body><article><h1>News of the port</h1><p>{text}</p>
<p>Masters were told to keep in touch with the pilots, and to expect some queues at the container berths for some days.</p>
<p>This report is brought up to date as more becomes known to the shipping desk of this paper.</p></article></body></html>"""


class Net(Cluster):
    """`page(reader, url)` gives (status, type, body) or None. `model(reader, material)` gives the text of a reply. Either may be replaced."""

    def __init__(self, n=4, web=None, settings=None, sets=(), memory=3 << 30):
        directory = tempfile.mkdtemp(prefix="api-")
        super().__init__(os.path.join(os.path.abspath(sys.argv[1]), "tallyhall"), directory, n, int(os.environ.get("PORT", 24000)), Record(directory + "/exits.jsonl"))
        self.web, self.settings, self.sets, self.memory = web or {}, settings or {}, sets, memory
        self.seeds, self.pages, self.replies, self.t0, self.serial = {}, {}, {}, now(), 0

    def say(self, *words):
        print(f"{now() - self.t0:5.0f}s", *words, flush=True)

    def report(self, url, answer, text=None):
        """Puts up a page that every model reads as this answer."""
        self.serial += 1
        quote = text or "The harbour master gave these facts in a notice to shipping"
        self.pages[url] = 200, "text/html; charset=utf-8", article(f"{quote}. Reference r{self.serial}.")
        self.replies[f"r{self.serial}"] = answer if callable(answer) else json.dumps({"answer": answer, "quote": quote[:200]})

    async def page(self, reader, url):
        return self.pages.get(url)

    async def model(self, reader, material):
        if re.search(r"<(?:first|second)-\w+>", material):
            return '{"answer": true}'
        found = re.search(r"Reference (r\d+)\.", material)
        reply = self.replies.get(found and found[1], '{"answer": "not_reported", "quote": ""}')
        return reply(reader) if callable(reply) else reply

    async def serve(self, reader, writer):
        try:
            while True:
                first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode("latin-1").split("\r\n")
                head = {k.lower(): v for k, _, v in (line.partition(": ") for line in lines)}
                body, target = await reader.readexactly(int(head.get("content-length", 0))), first.split(" ")[1]
                if target.startswith("/"):
                    material = "\n".join(m["content"] for m in json.loads(body)["messages"])
                    text = await self.model(int(head["authorization"].rpartition("-")[2]), material)
                    out = (
                        text
                        if isinstance(text, tuple)
                        else (
                            200,
                            "application/json",
                            json.dumps(
                                {
                                    "choices": [{"message": {"role": "assistant", "content": text}, "finish_reason": "stop"}],
                                    "usage": {"prompt_tokens": len(material) // 4, "completion_tokens": len(text) // 4},
                                }
                            ),
                        )
                    )
                else:
                    who = int(base64.b64decode(head["proxy-authorization"][6:]).decode().rstrip(":").rpartition("-")[2])
                    out = await self.page(who, target) or (404, "text/plain", "no such page")
                data = out[2].encode() if isinstance(out[2], str) else out[2]
                writer.write(b"HTTP/1.1 %d X\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n%s" % (out[0], out[1].encode(), len(data), data))
                await writer.drain()
        except (OSError, EOFError, asyncio.CancelledError):
            writer.close()

    def world(self, v):
        return self.base

    def start(self, v):
        super().start(v)
        resource.prlimit(self.processes[v].pid, resource.RLIMIT_DATA, (self.memory,) * 2)

    async def __aenter__(self):
        try:
            self.server = await asyncio.start_server(self.serve, HOST, self.base, limit=1 << 22, backlog=4096)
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
                        "test",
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
                    web={"proxy": f"http://reader-{v}@{HOST}:{self.base}", **self.web},
                    model={"base_url": f"http://{HOST}:{self.base}/v1", "name": "stub", "key": f"reader-{v}"},
                    **self.settings,
                )
                self.start(v)
            assert await self.ready(self.members, 60), "the network did not start: " + open(self.home(0, "node.log")).read()[:600]
            self.status = (await self.http.call(0, "GET", "/v1/status")).body
            self.network = self.status["network"]
        except BaseException:
            await self.__aexit__()
            raise
        return self

    async def __aexit__(self, *_):
        await self.stop()
        shutil.rmtree(self.directory, ignore_errors=True)

    def token(self, app):
        return app if app is None or app.startswith("th_") else f"th_{self.seeds.setdefault(app, os.urandom(32).hex())}_{app}"

    def call(self, app, method, path, body=None, key=None, node=0, timeout=20, headers=None):
        return self.http.call(node, method, path, self.token(app), body, key, timeout, headers)

    async def raw(self, app, method, path, data, key=None, node=0, timeout=20):
        head = f"{method} {path} HTTP/1.1\r\nHost: {HOST}\r\nContent-Type: application/json\r\nContent-Length: {len(data)}\r\nAuthorization: Bearer {self.token(app)}\r\n"
        head += f"Idempotency-Key: {key}\r\n" if key else ""
        try:
            return Reply(node, now(), *await asyncio.wait_for(self.http.exchange(node, head.encode() + b"\r\n" + data), timeout))
        except (OSError, EOFError, ValueError, IndexError, asyncio.TimeoutError):
            return Reply(node, now())

    def signature(self, app, kind, key, subject, body):
        seed = self.seeds[app]
        return signed_headers(seed, app, self.network, request_digest(seed, kind, app, key, subject, compact(body)), now() + 240)

    async def post(self, app, path, body, key=None):
        for _ in range(30):
            if (r := await self.call(app, "POST", path, body, key)).ok:
                return r.body
            assert r.doubt, (path, r.code, r.raw)
            await sleep(1)
        raise AssertionError((path, r.code, r.raw))

    async def enrol(self, app):
        self.token(app)
        await self.post("admin", "/v1/applications", {"name": app, "allowance": 60, "key": base64.b64encode(bytes.fromhex(public_key(self.seeds[app]))).decode()})

    async def result(self, app, id, seconds=60, node=0):
        until = now() + seconds
        while True:
            r = await self.call(app, "GET", f"/v1/questions/{id}?wait=final&timeout=5s", node=node)
            if r.body.get("status") in ("final", "undetermined") or now() > until:
                return r.body
            await sleep(0.3)

    async def decide(self, app, contract, args=None, seconds=60, **more):
        self.serial += 1
        q = await self.post(app, f"/v1/contracts/{contract}/questions", {"args": args or {}, **more}, f"k{self.serial}")
        return await self.result(app, q["id"], seconds)

    def dead(self):
        return [v for v, p in self.processes.items() if p.poll() is not None]

    def panic(self, v, size=1500):
        with open(self.home(v, "node.log"), errors="replace") as log:
            text = log.read().rpartition("--- started")[2]
        at = max(text.find("panic"), text.find("fatal error"))
        return text[at : at + size] if at >= 0 else ""


def main(work, limit=280):
    """`work` returns (the bug showed, what it saw)."""

    async def run():
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
        return await asyncio.wait_for(work(), limit)

    try:
        bad, saw = asyncio.run(run())
    except BaseException:
        traceback.print_exc()
        print("HARNESS FAILED")
        sys.exit(2)
    print(("BUG: " if bad else "OK: ") + saw)
    sys.exit(int(bad))
