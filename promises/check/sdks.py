"""An application that goes through the three SDKs, and through Brightwater, which is killed again and again. One of their nodes lies.

Each SDK has a driver, a process that reads lines of JSON. The first has the nodes, the network, the token and a timeout in seconds.
Each later one is a call with a number `n`, and gets a line with that number and one of

  got       a question, as the SDK gave it        refused   the status of a refusal that it believed
  found     statements                            doubt     it gave up, and may be called again
  rows      one of these for each row of a batch  error     anything else that it raised

A stream first gives a line for each result, with its `seq`. A call that is `fresh` gets a new client, which has no grudge against the liar.
"""
import asyncio
import contextlib
import csv
import itertools
import json
import os
import signal
import subprocess
import sys

from cluster import HERE, Broken, die_with_parent
from front import Front
from wire import HOST, compact, now, question_id, request_digest

ROOT = os.path.dirname(os.path.dirname(HERE))
PYTHON = os.path.join(ROOT, "sdk/python/.venv/bin/python")
APP, SDKS, OFFICE = "acme", ("go", "typescript", "python"), "brightwater"
SHOWN = "id", "contract", "status", "answer", "paid"


def build(directory):
    """Builds the programs in a directory, and the SDKs where their own checks do. Returns whether it could."""
    return not any(subprocess.call(step, shell=True, cwd=ROOT, env={**os.environ, "OUT": directory, "PYTHON": sys.executable}) for step in (
        'go build -o "$OUT" ./promises/check/drivers ./examples/brightwater',
        "cd sdk/typescript && npm ci --silent --no-audit --no-fund && npm run --silent build",
        'cd sdk/python && "$PYTHON" -m venv .venv && .venv/bin/pip install -q --disable-pip-version-check -c ../../scripts/python-versions.txt -e .'))


def kill_unreaped(process: asyncio.subprocess.Process) -> None:
    """Process.kill would first reap a child that has just ended, and asyncio would then make up its exit code."""
    with contextlib.suppress(ChildProcessError, ProcessLookupError):
        if os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT) is None:
            os.kill(process.pid, signal.SIGKILL)


def trimmed(outcome):
    if "got" not in outcome:
        return outcome
    return {**outcome, "got": {name: outcome["got"].get(name) for name in SHOWN}}


class Driver:
    async def start(self, command, setup):
        self.process = await asyncio.create_subprocess_exec(*command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, limit=1 << 24, preexec_fn=die_with_parent)
        assert self.process.stdin
        self.process.stdin.write(compact(setup).encode() + b"\n")
        self.numbers, self.calls, self.listening = itertools.count(), {}, asyncio.ensure_future(self.listen())
        return self

    async def listen(self):
        assert self.process.stdout
        while line := await self.process.stdout.readline():
            outcome = json.loads(line)
            self.calls[outcome.pop("n")].put_nowait(outcome)
        for outcomes in self.calls.values():
            outcomes.put_nowait({"error": "its process has stopped"})

    def call(self, **order):
        """Returns the queue to which its lines come."""
        if self.listening.done():
            raise Broken("an SDK's process has stopped")
        self.calls[n := next(self.numbers)] = asyncio.Queue()
        assert self.process.stdin
        self.process.stdin.write(compact({"n": n, **order}).encode() + b"\n")
        return self.calls[n]


class Sdks:
    def __init__(self, clients, load, status):
        self.c, self.dice, self.load, self.status, self.net = clients, clients.dice, load, status, clients.cluster
        self.programs, self.drivers, self.fronts, self.digests = os.path.dirname(self.net.binary), {}, [], {}
        self.booked, self.unfiled = dict.fromkeys((*SDKS, OFFICE), 0), []

    async def start(self):
        """Returns the streams, which never end."""
        commands = {"go": [self.programs + "/drivers"], "typescript": ["node", HERE + "/drivers/main.mjs"], "python": [PYTHON, HERE + "/drivers/main.py"]}
        replies: dict
        liar, replies, setup = self.c.node(), {}, {"network": self.status["network"], "public_key": self.status["public_key"], "token": self.c.token(APP)}
        for sdk in self.booked:
            self.c.strike(f"lies to {sdk}", 0)
            self.fronts.append(front := Front(self.c, sdk, self.net.api(liar), self.digests, replies))
            nodes = [await front.start() if v == liar else f"http://{HOST}:{self.net.api(v)}" for v in self.net.members]
            if sdk in SDKS:
                self.c.strike(f"claims through {sdk}", 0)
                self.drivers[sdk] = await Driver().start(commands[sdk], {**setup, "nodes": nodes, "timeout": 20})
            else:
                with open(os.path.join(self.net.directory, "brightwater.json"), "w") as file:
                    json.dump({**setup, "app": APP, "nodes": [{"url": url} for url in nodes]}, file)
        self.c.strike("kills of brightwater", 0)
        return [self.stream(sdk) for sdk in SDKS]

    async def stop(self):
        for front in self.fronts:
            front.server.close()
        for driver in self.drivers.values():
            if driver.process.returncode is None:
                driver.process.kill()
            await driver.process.wait()

    async def run(self):
        await asyncio.gather(self.load.every(3, self.story), self.load.every(.3, self.batch), self.back_office())

    # The SDKs

    def claim(self):
        while (claim := self.load.claim(APP))["contract"] == "policy-1":  # which may be quarantined
            pass
        return self.c.claim(APP, claim["contract"], claim["args"]["incident"], statement=self.dice.random() < .3)

    def expect(self, claim):
        """Returns what the record says of a claim that is about to be sent. To the other rules it is an ask that got no reply."""
        digest, qid = self.c.asked(claim, {"s": now(), "r": now(), "code": 0}, None), question_id(APP, claim["key"])
        self.digests[claim["key"]] = qid, digest
        return {"id": qid, "digest": digest, "text": claim.get("statement")}

    def taken(self, about):
        if about["text"]:
            self.c.with_texts[about["text"].split()[0]] = about["id"], APP

    async def once(self, sdk, **order):
        s = now()
        return await self.drivers[sdk].call(fresh=self.dice.random() < .8, **order).get(), {"sdk": sdk, "s": s, "r": now()}

    async def call(self, call, about, **order):
        """Makes a call through any SDK, and after any doubt through any again."""
        while True:
            outcome, facts = await self.once(self.dice.choice(SDKS), call=call, id=about["id"], **order)
            self.c.note("sdk", call=call, **facts, **about, until=order.get("until"), **trimmed(outcome))
            if "doubt" not in outcome and "error" not in outcome and outcome.get("refused") != 429 or now() > self.c.give_up:
                return {**outcome, **facts}
            await asyncio.sleep(1)

    @staticmethod
    def row(claim):
        return {name: value for name, value in claim.items() if name != "app"}

    async def story(self):
        c, claim = self.c, self.claim()
        about, rows = self.expect(claim), [self.row(claim)]
        if "got" not in (asked := await self.call("ask", about, rows=rows)):
            return
        self.taken(about)
        c.strike(f"claims through {asked['sdk']}")
        read = {"id": about["id"]}
        await self.call("get", read)
        await c.read(about["id"], APP)
        if (await self.call("wait", read, until="accepted")).get("got", {}).get("status") == "accepted" and self.dice.random() < .2:
            key, reason = c.name("appeal-"), f"PRIVATE-{c.hex(8)} is why"
            appeal = {**read, "digest": request_digest(c.seeds[APP], 2, APP, key, about["id"], "", "", (), reason), "text": reason}
            self.digests[key] = about["id"], appeal["digest"]
            if "got" in await self.call("appeal", appeal, key=key, reason=reason):
                self.taken(appeal)
        await self.call("get", read)
        await self.call("wait", read, until="final")
        await self.call("ask", about, rows=rows)
        await self.dice.choice([
            lambda: self.call("get", read),
            lambda: self.call("statements", read),
            lambda: self.call("ask", {**read, "want": 409}, rows=[{**rows[0], "metadata": {"other": True}}]),
            lambda: self.call("get", {"id": c.hex(16), "want": 404})])()

    async def batch(self):
        claims, stray = [self.claim() for _ in range(6)], self.c.claim(APP, "no-such-policy")
        abouts = [*map(self.expect, claims), {"id": question_id(APP, stray["key"]), "want": 404, "text": None}]
        while now() < self.c.give_up:
            outcome, facts = await self.once(self.dice.choice(SDKS), call="ask_all", rows=[self.row(claim) for claim in (*claims, stray)])
            for about, row in zip(abouts, outcome.get("rows") or [outcome] * len(abouts), strict=True):
                self.c.note("sdk", call="ask", batch=True, **facts, **about, **trimmed(row))
                if "got" in row:
                    self.taken(about)
            if "rows" in outcome:
                return
            await asyncio.sleep(1)

    async def stream(self, sdk):
        """Takes a few results at a time, and goes on from the last."""
        after = 0
        while True:
            s, lines = now(), self.drivers[sdk].call(call="stream", after=after, count=self.dice.randint(1, 60), fresh=True)
            while outcome := await lines.get():
                self.c.note("sdk", call="stream", sdk=sdk, s=s, r=now(), id=outcome.get("got", {}).get("id", ""), **trimmed(outcome))
                if "seq" not in outcome:
                    await asyncio.sleep(1)
                    break
                after, self.booked[sdk] = outcome["seq"], self.booked[sdk] + 1

    # Brightwater

    async def brightwater(self, life, *command):
        """Runs it until it ends, or is killed after so many seconds. Returns what it printed if it ended well."""
        s, process = now(), await asyncio.create_subprocess_exec(
            self.programs + "/brightwater", "-network", "brightwater.json", *command,
            cwd=self.net.directory, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE, preexec_fn=die_with_parent)
        killer = asyncio.get_running_loop().call_later(life, kill_unreaped, process)
        out, complaint = await process.communicate()
        killer.cancel()
        if process.returncode == -9:
            self.c.strike("kills of brightwater")
        else:
            self.c.note("office", s=s, r=now(), command=command[0], code=process.returncode, out=complaint.decode()[-600:] if process.returncode else None)
        return None if process.returncode else out.decode()

    async def file_claims(self, life):
        """Its sheet only grows, and is filed whole each time."""
        s, filed = now(), await self.brightwater(life, "claim", "claims.csv") is not None
        for about in self.unfiled:
            self.c.note("sdk", call="ask", sdk=OFFICE, s=s, r=now(), **about, **({"filed": True} if filed else {"doubt": "it did not finish"}))
        while filed and self.unfiled:
            self.taken(self.unfiled.pop())

    async def report(self):
        if (out := await self.brightwater(60, "report")) is not None:
            rows = [[reference, policy, status, int(paid), qid] for reference, policy, status, paid, qid in list(csv.reader(out.splitlines()))[1:]]
            self.c.note("books", r=now(), rows=rows)
            self.booked[OFFICE] = len(rows)

    async def back_office(self):
        d = self.dice
        with open(os.path.join(self.net.directory, "claims.csv"), "w", buffering=1) as sheet:
            sheet.write("claim,policy,incident,statement\n")
            while self.load.running:
                for claim in (self.claim() for _ in range(d.randint(1, 5))):
                    claim.pop("metadata", None)
                    self.unfiled.append(self.expect(claim))
                    sheet.write(f"{claim['key']},{claim['contract']},{claim['args']['incident']},{claim.get('statement', '')}\n")
                await self.file_claims(d.expovariate(1))
                for _ in range(3):
                    await self.brightwater(d.expovariate(1.5), d.choice(["follow", "follow", "pay"]))
                if d.random() < .2:
                    await self.report()
        self.c.spawn(self.file_claims(120))

    async def behind(self, results):
        """How far those have got who lack some of so many results."""
        if self.booked[OFFICE] < results:
            await self.brightwater(12, "follow")  # A node may hold a stream up for nine seconds.
            await self.report()
        return {sdk: count for sdk, count in self.booked.items() if count < results}
