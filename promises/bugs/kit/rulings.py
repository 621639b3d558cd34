# mypy: disable-error-code="union-attr, var-annotated"
"""Four real validators, founded as an operator would, with the checker's web and models. Run from the root of a checkout."""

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

os.environ["PYTHONDONTWRITEBYTECODE"] = "1"
sys.path.insert(0, os.path.abspath("promises/check"))
import book
from cluster import Broken, Child, Cluster, die_with_parent
from wire import HOST, Record, iso, now, public_key, question_id, unix

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
sleep, HOUR, DAY = asyncio.sleep, 3600, 86400
SITES = [f"http://{s}.example" for s in ("one", "two", "three")]
OTHER_SITES = [f"http://{s}.example" for s in ("four", "five", "six")]


def example(name):
    return open(f"examples/{name}.yaml").read()


def port(name, award="answer.closed && answer.hours > params.threshold ? params.payout : 0", within="72h", tolerance="12h", more="", version=1):
    """The example port_closure, cut short. With within=None it has no incident."""
    return f"""name: {name}
version: {version}
params:
  sites: {{type: list, of: url, min: 2}}
  place: slug
  threshold: {{type: number, default: 48}}
  payout: {{type: int, default: 1000}}
  limit: {{type: int, default: 1000000}}
  excess: {{type: int, default: 0}}
args:
  incident: {{type: slug, default: latest}}
sources: params.sites.map(site, site + "/port/" + params.place + "/" + args.incident)
prompt: |
  Was the port of {{{{ params.place }}}} closed in the incident "{{{{ args.incident }}}}", and if so from when, and for how many hours?
answer:
  closed: bool
  began: {{type: time, only_if: closed, about: When the closure began.}}
  hours: {{type: number, min: 0, unit: hours}}
equivalence:
  closed: exact
  began: {{within: {tolerance}}}
  hours: {{within: 2}}
{f"incident: {{began: began, within: {within}}}" if within else ""}
award: >-
  {award}
limit: params.limit
max_age: 0s
{more}
"""


class Net(Cluster):
    def __init__(self, bin_dir, n=4, window="2s", sets=(), settings=None):
        directory = tempfile.mkdtemp(prefix="ledge-")
        super().__init__(os.path.abspath(bin_dir + "/tallyhall"), directory, n, int(os.environ.get("PORT", 6500)), Record(directory + "/exits.jsonl"))
        self.sets, self.settings, self.seeds, self.keys = ("appeal_window=" + window, *sets), settings or {}, {}, 0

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
            await sleep(0.7)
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
                self.worlds.append(await Child().start("world.py", {"port": self.world(v), "seed": 1, "readers": len(self.members), "liars": [], "wrong": 0}))
            cards, began, _ = await asyncio.gather(*map(self.init, self.members)), iso(now()), self.token("admin")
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
                        "dues",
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
                    web={"proxy": f"http://reader-{v}@{HOST}:{self.world(v)}"},
                    model={"base_url": f"http://{HOST}:{self.world(v)}/v1", "name": "stub", "key": f"reader-{v}"},
                    **self.settings,
                )
                self.start(v)
            if not await self.ready(self.members, 120):
                raise Broken("the network did not start")
            self.status = (await self.http.call(0, "GET", "/v1/status")).body
            await self.enrol("payer", "broker", "surveyor")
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

    async def publish(self, *sources):
        for source in sources:
            await self.post("payer", "/v1/templates", {"source": source})

    async def policy(self, id, template, params=None, cover=None, **more):
        """A policy of `payer` on the port of its own name, on which `broker` claims."""
        policy = {"id": id, "params": {"sites": SITES, "place": id, **(params or {})}, "cover": {"from": iso(now() - 300 * DAY), **(cover or {})}, "askers": ["broker"], **more}
        await self.post("payer", f"/v1/templates/{template}/contracts", {"contracts": [policy]})

    async def news(self, place, words, incident="latest", sites=SITES):
        """Has the sites say that the port "was shut" with some words, such as "from TIME for 53 hours". With None, they say nothing of it."""
        page = book.page(f"{place}/{incident}", book.vaguely(words)) if words else book.OTHER_NEWS
        await self.tell({"pages": {f"{site}/port/{place}/{incident}": page for site in sites}})

    async def data(self, pages):
        """Serves JSON at each address, or 404 for None."""
        await self.tell({"pages": {url: None if doc is None else ["application/json", json.dumps(doc)] for url, doc in pages.items()}})

    async def ask(self, app, policy, args=None, key=None):
        return await self.post(app, f"/v1/contracts/{policy}/questions", {"args": args or {}}, key)

    async def until(self, q, status="final"):
        for _ in range(8):
            q = await self.get("payer", f"/v1/questions/{q['id']}?wait={status}&timeout=20s")
            if q["status"] in (status, "final", "undetermined"):
                return q
        raise Broken(f"a question did not end: {q}")

    async def decide(self, app, policy, args=None):
        return await self.until(await self.ask(app, policy, args))

    async def retry(self, app, q):
        """Does what `questions retry` does. Returns the results, the main one last, or None if the retry is refused."""
        plan = await self.call(app, "GET", f"/v1/questions/{q['id']}/retry")
        if plan.code == 409:
            return None
        if not plan.ok:
            raise Broken(f"the plan of a retry: {plan.code} {plan.raw[:300]}")
        return [await self.until(one) for one in [await self.ask(app, row["contract"], row.get("args"), row["key"]) for row in plan.body["questions"]]]

    async def rule(self, q, answer):
        """Sends the ruling of `surveyor`, and returns the reply."""
        args = dict(q.get("args") or {})
        asked = args.pop("@ruling", q)["asked_at"]
        return await self.call("surveyor", "POST", f"/v1/contracts/{q['contract']}/questions", {"args": {**args, "@ruling": {"claim": q["id"], "asked_at": asked, "answer": answer}}})

    async def agree(self, policy, move):
        await self.post("payer", f"/v1/contracts/{policy}/moves", {**move, "propose": True})
        await self.post("broker", f"/v1/contracts/{policy}/moves", move)

    async def listed(self, app, queue, policy):
        return [q["id"] for q in await self.all(app, f"/v1/questions?{queue}=true&contract={policy}", "questions")]

    async def claims(self, policy):
        return await self.all("payer", f"/v1/contracts/{policy}/questions", "questions")

    async def at_rest(self, policy, calm=3):
        """Returns a policy's claims once none has been open, or been added, for some seconds."""
        seen, since = None, now()
        for _ in range(400):
            claims = await self.claims(policy)
            state = [(q["id"], q["status"]) for q in claims]
            if state != seen or any(q["status"] in ("pending", "accepted") for q in claims):
                seen, since = state, now()
            elif now() > since + calm:
                return claims
            await sleep(0.7)
        raise Broken(f"{policy} did not come to rest")

    async def cli(self, app, *args):
        env = {**os.environ, "TALLYHALL_TOKEN": self.token(app), "TALLYHALL_NETWORK": self.status["network"], "TALLYHALL_PUBLIC_KEY": self.status["public_key"]}
        nodes = [] if args[0] == "verify" else ["--node", ",".join(f"http://{HOST}:{self.api(v)}" for v in self.members)]
        p = await asyncio.create_subprocess_exec(self.binary, *args, *nodes, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, env=env, cwd=self.directory, preexec_fn=die_with_parent)
        out, _ = await p.communicate()
        return p.returncode, out.decode().strip()


def brief(q):
    args = {k: v for k, v in (q.get("args") or {}).items() if k != "@ruling"}
    key = "/".join(part[:6] if len(part) == 32 else part for part in q["key"].split("/"))
    return f"{q['id'][:6]} {q['app']} {key} {json.dumps(args)}: {q.get('outcome', q['status'])}, award {q.get('award', 0)}, paid {q['paid']}, note {q.get('note') or q.get('cause') or '-'}, {json.dumps(q.get('answer'))}"


def show(title, claims):
    print(title + ":", *map(brief, claims), sep="\n  ", flush=True)


def total(claims):
    return sum(q["paid"] for q in claims)


def need(condition, what):
    if not condition:
        raise Broken(what)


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


async def make(n, template, id, params, **more):
    await n.post("payer", f"/v1/templates/{template}/contracts", {"contracts": [{"id": id, "params": params, **more}]})


async def watch_of(n, policy):
    return (await n.get("payer", f"/v1/contracts/{policy}")).get("watch") or {}


async def within(seconds, probe):
    """Returns the probe's first true value, or its last."""
    end = now() + seconds
    while not (got := await probe()) and now() < end:
        await sleep(0.4)
    return got


async def paid_on(n, policy):
    return total(await n.claims(policy))


async def found(n, policy):
    return (await watch_of(n, policy)).get("finding")
