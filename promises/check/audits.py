"""What auditors, reinsurers and members read: bundles, a limited token and timesheets. Then the rules for those, and for policies' labels."""
import asyncio
import json
import os
from collections import Counter, defaultdict
from typing import TYPE_CHECKING

from clients import LIMITED, OWNERS, Clients
from wire import HOST, H, compact, iso, now, public_key, unix

if TYPE_CHECKING:
    from judge import Judge

LIMIT = {"template": "port", "prefix": "policy-1"}  # Other templates' names begin so too.
FAILED, UNPROVED = 1, 5  # a command's exit codes
ROW = "id", "contract", "status", "paid", "currency"


def row_of(result: dict) -> list:
    """What a result and its line in a bundle must share."""
    proof = [result["proof"].get(name) or None for name in ("height", "index", "path", "signature", "statement")]
    return [*(result.get(name) or None for name in ROW), H("proof", compact(proof))[:6].hex()]


def within_limit(owner: str, contract: str, template: str) -> bool:
    return owner == "acme" and contract.startswith(LIMIT["prefix"]) and template == LIMIT["template"]


class Auditors:
    def __init__(self, clients: Clients, status: dict, book: list[str]) -> None:
        self.c, self.net, self.book = clients, clients.cluster, book
        self.trust = "--network", status["network"], "--public-key", status["public_key"]
        self.edges: list[str] = []  # moments at which something ended

    async def prepare(self) -> None:
        self.c.seeds[LIMITED] = self.c.hex(32)
        await self.c.must("acme", "/v1/keys", {"name": "reinsurer", "public_key": public_key(self.c.seeds[LIMITED]), "scopes": ["read"], "limit": LIMIT}, "limited")

    async def pry(self) -> None:
        """The limited token tries a policy on either side of its limit, one of its claims, and something that it may never do."""
        c, inside = self.c, self.c.dice.random() < .4
        contract = c.dice.choice([name for name in self.book[:200] if within_limit(c.policies[name]["owner"], name, c.policies[name]["template"]) == inside][:20])
        want = [200 if inside else 403]
        await c.probe("T2", want, LIMITED, "GET", f"/v1/contracts/{contract}" + c.dice.choice(["", "/history", "/questions"]))
        questions = await c.listing(contract, f"contracts/{contract}/questions?limit=10")
        self.edges += [q["ended_at"] for q in questions if "ended_at" in q][:1]
        for q in c.dice.sample(questions, min(len(questions), 1)):
            await c.probe("T2", want, LIMITED, "GET", f"/v1/questions/{q['id']}" + c.dice.choice(["", "/record", "/follow-ups"]))
            await c.probe("T2", [403], LIMITED, "GET", f"/v1/questions/{q['id']}/statements")
        await c.probe("T2", [403], LIMITED, "GET", c.dice.choice(["/v1/keys", "/v1/account/spending", "/v1/audit"]))
        await c.probe("T2", [403], LIMITED, "POST", f"/v1/contracts/{contract}/amendments", {"params": {"payout": 1}}, c.name("limited-"))
        reply = await c.call(LIMITED, "GET", "/v1/questions?limit=10")
        if reply.ok:
            c.note("limited", **reply.facts(), shown=[[q["owner"], q["contract"], q["template"]] for q in reply.body.get("questions") or []])

    async def audit_lately(self) -> None:
        """The period begins as a result ended, and ends so too, or now."""
        if len(edges := sorted(set(self.edges[-20:]), key=unix)) > 1:
            await self.audit(self.c.dice.choice(["acme", "birch"]), {"from": edges[len(edges) // 2 - 1], **self.c.dice.choice([{}, {"until": edges[-1]}])})

    async def audit(self, owner: str, period: dict[str, str]) -> None:
        path, s = os.path.join(self.net.directory, self.c.name("bundle-")), now()
        nodes = ",".join(f"http://{HOST}:{self.net.api(v)}" for v in self.c.dice.sample(self.net.members, len(self.net.members)))
        code, out = await self.net.command("audit", path, "--node", nodes, *self.trust, *(f"--{edge}={at}" for edge, at in period.items()), token=self.c.token(owner), timeout=300)
        facts = {"s": s, "r": now(), "owner": owner, "asked": period, "exit": code, "out": out[-400:]}
        if code:
            self.c.note("audit", **facts)
            return
        with open(path, "rb") as file:
            texts = file.readlines()
        lines, verified, forged = [json.loads(text) for text in texts], (await self.net.command("verify", path, *self.trust, timeout=300))[0], None
        results = [i for i, line in enumerate(lines) if "result" in line]
        if results:
            del texts[self.c.dice.choice(results[:200])]
            with open(path, "wb") as forgery:
                forgery.writelines(texts)
            forged, _ = await self.net.command("verify", path, *self.trust)
        os.remove(path)
        self.c.note("audit", **facts, period=lines[0]["period"], total=lines[-1]["total"], rows=[row_of(lines[i]["result"]) for i in results], verified=verified, forged=forged)

    async def timesheets(self) -> None:
        """Reports of spending may still be on their way, so nodes are asked again for a while. A true difference stays."""
        for tried in range(10):
            await asyncio.sleep(tried)
            replies = await asyncio.gather(*(self.net.http.call(v, "GET", "/v1/validators/timesheet") for v in self.net.members))
            if all(reply.ok and reply.body == replies[0].body for reply in replies):
                break
        for reply in replies:
            self.c.note("timesheet", **reply.facts(), sheet=reply.body)

    async def last_look(self) -> None:
        await asyncio.gather(self.timesheets(), *(self.audit(owner, {}) for owner in OWNERS))


def check(judge: "Judge") -> None:
    for q in {id(sight["q"]): sight["q"] for sights in judge.sights.values() for sight in sights if "q" in sight}.values():
        policy = judge.policies.get(q["contract"], {})
        judge.check("L26", (q.get("currency"), q.get("policy_metadata")) == (policy.get("currency"), policy.get("metadata")), q, "has another label than its policy")
    for line in judge.of["limited"]:
        judge.check("T2", all(within_limit(*shown) for shown in line["shown"]), line, line["shown"])
    if judge.whole:
        bundles(judge)
        timesheets(judge)


def bundles(judge: "Judge") -> None:
    ended = [judge.results[qid] for qid in sorted(judge.previous, key=lambda qid: judge.previous[qid])]
    for audit in judge.of["audit"]:
        if audit["exit"]:
            judge.check("T1", audit["exit"] == FAILED and judge.upset(audit["s"], audit["r"]), audit, f"exit {audit['exit']}:", audit["out"])
            continue
        period, paid = audit["period"], defaultdict(list)
        start, until = unix(period["from"]), unix(period["until"])
        own = [q for q in ended if q["owner"] == audit["owner"] and start <= unix(q["ended_at"])]
        due = [q for q in own if unix(q["ended_at"]) < until]
        meant = all(unix(period[edge]) == unix(at) for edge, at in ({"from": iso(0)} | audit["asked"]).items())
        is_fresh = "until" in audit["asked"] or all(judge.reached[q["id"]][3] > audit["s"] for q in own[len(due):])
        judge.check("T1", period["owner"] == audit["owner"] and meant and is_fresh, audit, "asked for", audit["asked"], "and got", period["from"], period["until"])
        judge.cases["T1"] += len(due)
        judge.check("T1", audit["rows"] == list(map(row_of, due)), audit, f"has {len(audit['rows'])} results, which are not the {len(due)} that ended then")
        for q in due:
            if q["paid"]:
                paid[q.get("currency", "")].append(q["paid"])
        total = {"final": sum(q["status"] == "final" for q in due), "undetermined": sum(q["status"] == "undetermined" for q in due),
                 "paid": [{"currency": name, "payments": len(sums), "amount": sum(sums)} for name, sums in sorted(paid.items())]}
        judge.check("T1", audit["total"] == total, audit, "has the total", audit["total"], "and not", total)
        judge.check("T1.verify", (audit["verified"], audit.get("forged", UNPROVED)) == (0, UNPROVED), audit, f"exit {audit['verified']}, and {audit.get('forged')} with a result left out")


def timesheets(judge: "Judge") -> None:
    first = judge.of["timesheet"][0]
    for line in judge.of["timesheet"]:
        judge.check("T3", line["code"] == 200 and line["sheet"] == first["sheet"], line, line["sheet"], "differs from", first["sheet"])
    if first["sheet"].get("month") != iso(judge.run["s"])[:7]:
        return
    seats = {(h["hearing"], seat["validator"]) for record in judge.records.values() for h in record["rounds"] or () if h["verdict"] == "passed"
             for seat in h["seats"] if seat.get("revealed")}
    voted, rows = Counter(v for _, v in seats), first["sheet"]["validators"]
    for row in rows:
        adds_up = row["seats"] == row["votes"] + row["absences"] and row["dissents"] <= row["votes"]
        judge.check("T3.work", adds_up and row["votes"] >= voted[row["index"]], row, f"and the records have {voted[row['index']]} of its votes")
        for kind, tokens in row["tokens"].items():
            rates = [other["reported"][kind] / other["votes"] for other in rows if other is not row and other["votes"]]
            judge.check("T3.work", tokens <= sorted(rates or [0])[len(rates) // 2] * row["votes"] + 1, row, "is credited above the middle of", rates)
    reported, spent = sum(sum(row["reported"].values()) for row in rows if row["index"] not in judge.run["liars"]), judge.of["world"][0]["tokens"]
    judge.check("T3.work", reported <= spent and voted.keys() <= {row["index"] for row in rows}, f"{reported} tokens were reported and {spent} spent, and {sorted(voted)} voted")
