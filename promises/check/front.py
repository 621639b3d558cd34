"""A node that lies to its clients. It stands before a true one, from which it gets true receipts and results to misuse."""
import asyncio
import json

from book import FORGED
from wire import ENDED, HOST, compact

REFUSALS = {401: "bad_credentials", 402: "cap_reached", 403: "forbidden", 404: "not_found", 409: "idempotency_key_reused", 422: "invalid", 429: "overloaded"}
OF_AN_END = "proof", "position", "answer", "ranges", "note", "cause", "reason", "ended_at", "terms", "policy_version", "policy_made_at", "cover_from", "record_digest"


def questions_in(body):
    return [q for q in (body, body.get("question"), *(row.get("question") for row in body.get("results", ()))) if q and "asked_at" in q]


class Front:
    def __init__(self, clients, victim, port, digests, first):
        self.c, self.dice, self.victim, self.port = clients, clients.dice, victim, port
        self.digests = digests  # by idempotency key: a question's id and its request's digest, which any node can work out
        self.first = first  # by idempotency key, or else by path: the first true reply
        self.refused = None  # the last true refusal that it saw with a proof
        self.receipted = self.ended = None  # the last true question that it saw with a receipt, and with a result

    async def start(self):
        self.server = await asyncio.start_server(self.serve, HOST, 0)
        return f"http://{HOST}:{self.server.sockets[0].getsockname()[1]}"

    def lied(self, how):
        self.c.strike(f"lies to {self.victim}", how=how)

    async def serve(self, reader, writer):
        writers = [writer]
        try:
            head = await reader.readuntil(b"\r\n\r\n")
            first, *lines = head.decode().split("\r\n")[:-2]
            headers = {name.lower(): value for name, _, value in (line.partition(": ") for line in lines)}
            body = await reader.readexactly(int(headers.get("content-length", 0)))
            self.c.note("overheard", sdk=self.victim, token="authorization" in headers or self.c.seeds["acme"].encode() in head + body)

            async def forward():
                """Returns the true node's code, and the rest of its reply to read."""
                reply, to = await asyncio.open_connection(HOST, self.port, limit=1 << 22)
                writers.append(to)
                passed = "".join(f"{name}: {value}\r\n" for name, value in headers.items() if name not in ("connection", "accept-encoding"))
                to.write(f"{first.replace('HTTP/1.1', 'HTTP/1.0')}\r\n{passed}\r\n".encode() + body)
                return int((await reply.readuntil(b"\r\n\r\n")).split()[1]), reply
            if first.startswith("GET /v1/events?"):
                await asyncio.wait_for(self.stream(forward, writer), 20)
            else:
                code, reply = await asyncio.wait_for(self.reply(forward, headers.get("idempotency-key") or first.split()[1].partition("?")[0]), 20)
                data = compact(reply).encode()
                writer.write(b"HTTP/1.1 %d X\r\nContent-Type: application/json\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s" % (code, len(data), data))
        except (OSError, EOFError, ValueError, asyncio.TimeoutError, asyncio.CancelledError):
            pass
        finally:
            for one in writers:
                one.close()

    def refusal(self):
        code = self.dice.choice(list(REFUSALS))
        return code, {"title": "No", "status": code, "code": REFUSALS[code], "detail": "it is not so"}

    async def reply(self, forward, key):
        how = self.dice.choice(["refuse", "swallow", "deny", "hang", "garble", "garble", *["forge"] * 6, None, None])
        if key in self.first and self.dice.random() < .4:  # It was true once.
            self.lied("repeat")
            return self.first[key][0], json.loads(self.first[key][1])
        if not how and self.refused and self.refused[0] != key and self.dice.random() < .5:
            self.lied("borrow a proved refusal")
            return self.refused[1:]
        if how == "refuse":
            self.lied(how)
            return self.refusal()
        if how == "swallow" and key in self.digests and self.receipted:  # It carries nothing, and shows another request's proof.
            self.lied(how)
            qid, digest = self.digests[key]
            return 202, {**self.receipted, "id": qid, "key": key, "request": digest, "receipt": {**self.receipted["receipt"], "request": digest}}
        code, rest = await forward()
        body = json.loads(raw := await rest.read())
        if "asked_at" in body:
            self.first.setdefault(key, (code, raw))
        elif code >= 400 and body.keys() & {"proof", "open_proof"}:
            self.refused = key, code, json.loads(raw)
        self.remember(body)
        if how == "hang":
            await asyncio.sleep(10)
        elif how == "deny":  # It has carried the request.
            code, body = self.refusal()
        elif how == "garble":
            body = self.garble(body)
        elif how != "forge" or not (how := self.forge(body)):
            return code, body
        self.lied(how)
        return code, body

    def remember(self, body):
        for q in questions_in(body):
            if "receipt" in q:
                self.receipted = dict(q)
            elif "proof" in q:
                self.ended = dict(q)

    def garble(self, value):
        """Puts a value of some other type in one place."""
        if not value or not isinstance(value, (dict, list)) or self.dice.random() < .15:
            return self.dice.choice([None, "", "x", -1, 1e300, True, [], [None], {}])
        place = self.dice.choice(list(value) if isinstance(value, dict) else range(len(value)))
        changed = value.copy()
        changed[place] = self.garble(value[place])
        return changed

    def forge(self, body):
        """Returns how it has changed the body, if it could."""
        how = self.dice.choice(["inflate", "hasten", "rewind", "swap"])
        for text in body.get("statements") or ():
            if how == "rewind":
                text.update(status="erased", text="", salt="")
            else:
                text.update(text="I made it up")
        for q in questions_in(body):
            if how == "inflate":
                q.update(status=q["status"].replace("pending", "accepted"), answer=FORGED, award=10 ** 6, paid=10 ** 6 * (q["status"] in ENDED))
            elif how == "rewind":
                for name in (*OF_AN_END, "windows", "appealable", "appealable_until"):
                    q.pop(name, None)
                q.update(status="pending", award=0, paid=0)
            elif how == "hasten":
                q.update({name: value for name, value in (self.ended or {}).items() if name in OF_AN_END}, status="final", answer=FORGED, paid=10 ** 6)
            else:  # a true result, of another question
                q.update(self.ended or {})
        return how if body.get("statements") or questions_in(body) else None

    async def stream(self, forward, writer):
        code, events = await forward()
        if code != 200:
            return
        writer.write(b"HTTP/1.1 200 X\r\nContent-Type: text/event-stream\r\nConnection: close\r\n\r\n")
        while not writer.is_closing():
            frame = await events.readuntil(b"\n\n")
            before, _, data = frame.partition(b"data: ")
            how = data and self.dice.choice(["skip", "skip", "repeat", "forge", "garble", "stall", *[None] * 8])
            if how in ("forge", "garble"):
                event = json.loads(data.partition(b"\n")[0])
                self.remember(event)
                if how == "forge":
                    self.forge(event)
                frame = before + b"data: " + compact(self.garble(event) if how == "garble" else event).encode() + b"\n\n"
            if how:
                self.lied(how + " in a stream")
            await asyncio.sleep(20 if how == "stall" else 0)
            writer.write(frame * {"skip": 0, "repeat": 2}.get(how, 1))
