"""Shared code: real validators on loopback, with a mock web (an HTTP proxy) and mock models in this process.

A script is called as `run BIN_DIR [--control]`. PORT is the first of its ports.
It exits 1 while the bug shows, 0 when the behaviour is right, and 2 if the harness failed.
"""
import atexit, base64, concurrent.futures, datetime, http.client, http.server, itertools, json, os, random, re, shutil, signal, socket, subprocess, sys, tempfile, threading, time, traceback
sys.dont_write_bytecode = True


def leave(code, words):
    print(words, flush=True)
    atexit._run_exitfuncs()
    os._exit(code)


def broken(why):
    leave(2, "HARNESS FAILED: %s" % why)


def verdict(right, words):
    leave(0 if right else 1, ("RIGHT: " if right else "BUG: ") + words)


def _crashed(*info):
    traceback.print_exception(*info)
    broken(repr(info[1]))


sys.excepthook = _crashed
signal.signal(signal.SIGTERM, lambda *_: broken("stopped"))
signal.signal(signal.SIGALRM, lambda *_: broken("out of time"))
signal.alarm(int(os.environ.get("LIMIT", 1170)))
if len(sys.argv) < 2:
    broken("usage: run BIN_DIR [--control]")
HERE = os.path.dirname(os.path.abspath(__file__))
from wire import public_key

TALLYHALL = os.path.join(os.path.abspath(sys.argv[1]), "tallyhall")
LIAR = os.path.join(os.path.dirname(TALLYHALL), "liar")
CONTROL = "--control" in sys.argv[2:]
HOST, PORT = "127.0.0.1", int(os.environ.get("PORT", 16000))
ENV = {k: v for k, v in os.environ.items() if not k.lower().endswith("_proxy") and not k.startswith("TALLYHALL_")}
HOUR, DAY, T0 = 3600, 86400, time.time()
MIDNIGHT = int(T0) // DAY * DAY
sleep = time.sleep


def say(*words):
    print("%5.1fs" % (time.time() - T0), *words, flush=True)


def iso(t):
    return datetime.datetime.fromtimestamp(int(t), datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")


def example(name, **keys):
    """A template of examples/, with some keys added."""
    return open("%s/%s.yaml" % (HERE, name)).read() + "".join("\n%s: %s" % kv for kv in keys.items()) + "\n"


# The web and the models.

def article(text, published=None, beside="", title="News of the port of Kessa"):
    date = '<meta property="article:published_time" content="%s">' % iso(published) if published else ""
    aside = "<aside><p>%s</p></aside>" % beside if beside else ""
    return 200, {"Content-Type": "text/html; charset=utf-8"}, (
        "<!doctype html><html><head><title>%s</title>%s</head><body><article><h1>%s</h1><p>%s</p>"
        "<p>Masters were told to keep in touch with the pilots, and to expect some queues at the container berths.</p>"
        "<p>This report is brought up to date as more becomes known to the shipping desk, which is staffed all week.</p>"
        "</article>%s</body></html>" % (title, date, title, text, aside))


def closed(began, hours):
    """began is a time, or the words for one."""
    return "The port of Kessa was closed from %s for %s hours, the harbour master said." % (began if isinstance(began, str) else iso(began), hours)


def feed(site, *entries, old=True):
    """Each entry is an address, a time and perhaps a title. Other news comes too, and with `old` it reaches back a year."""
    items = [(e[0], e[1], e[2] if len(e) > 2 else "News of the port of Kessa") for e in entries]
    items.append((site + "/news/0/a-good-year-for-apples", T0 - (365 * DAY if old else 60), "A good year for apples"))
    return 200, {"Content-Type": "application/atom+xml"}, '<?xml version="1.0"?><feed xmlns="http://www.w3.org/2005/Atom"><title>The paper</title>%s</feed>' % "".join(
        '<entry><title>%s</title><id>%s</id><link href="%s"/><published>%s</published></entry>' % (title, url, url, iso(at)) for url, at, title in items)


DOWN, GONE = (503, {}, "unwell"), (404, {}, "no such page")
SILENT = {"answer": "not_reported", "quote": ""}


def redirect(to):
    return 301, {"Location": to}, ""


def reads_port(reader, page):
    """A model that makes no mistake."""
    if m := re.search(r"was closed from (\S+) for (.+?) hours", page):
        return {"answer": {"closed": True, "began": m[1], "hours": m[2]}, "quote": m[0]}
    if m := re.search(r"The closure lasted (\d+) hours", page):
        return {"answer": {"closed": None, "began": None, "hours": int(m[1])}, "quote": m[0]}
    if m := re.search(r"stayed open throughout", page):
        return {"answer": {"closed": False, "began": None, "hours": 0}, "quote": m[0]}
    return SILENT


class World:
    """pages has a reply for each address, or a function of the validator's number that gives one."""

    def __init__(self):
        self.pages, self.reads, self.compares = {}, reads_port, lambda reader, material: True
        self.fetched, self.calls = [], []
        world = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def do_GET(self):
                if self.path.startswith("/"):  # A node asks for the size of its model's context.
                    return self.reply(*GONE)
                reader = int(base64.b64decode(self.headers["Proxy-Authorization"][6:]).decode().rstrip(":").rpartition("-")[2])
                if self.path.endswith("/robots.txt"):
                    return self.reply(200, {"Content-Type": "text/plain"}, "User-agent: Tallyhall\nCrawl-delay: 0.004\n")
                page = world.pages.get(self.path, GONE)
                self.reply(*(page(reader) if callable(page) else page))

            def do_POST(self):
                reader = int(self.headers["Authorization"].rpartition("-")[2])
                material = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["messages"][-1]["content"]
                if m := re.search(r"<page-(\w+)>\n(.*)\n</page-\1>", material, re.S):
                    said = world.reads(reader, m[2])
                else:
                    said = {"answer": world.compares(reader, material)}
                if said in (503, {"answer": 503}):
                    return self.reply(*DOWN)
                text = said if isinstance(said, str) else json.dumps(said)
                self.reply(200, {"Content-Type": "application/json"}, json.dumps(
                    {"choices": [{"finish_reason": "stop", "message": {"role": "assistant", "content": text}}], "usage": {}}))

            def reply(self, status, headers, body):
                body = body.encode()
                self.send_response(status)
                for name, value in {"Content-Length": len(body), **headers}.items():
                    self.send_header(name, value)
                self.end_headers()
                self.wfile.write(body)

            def log_message(self, *_):
                pass

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 1024

            def handle_error(self, *_):
                if not isinstance(sys.exc_info()[1], (OSError, json.JSONDecodeError)):
                    _crashed(*sys.exc_info())

        threading.Thread(target=Server((HOST, PORT), Handler).serve_forever, daemon=True).start()


def slowly(seconds, page):
    return lambda reader: sleep(seconds) or page


# The validators.

PLACES = 16


class Network:
    def __init__(self, n=4, sets=(), checkpoint=None, **settings):
        self.settings = settings
        self.members, self.home, self.running, self.nodes = list(range(n)), tempfile.mkdtemp(prefix="restarts-", dir=os.environ.get("KEEP")), [], {}
        self.seeds, self.keys, self.tries, self.app = {}, itertools.count(1), 400, "admin"
        atexit.register(self.stop)
        for port in range(PORT + 1, PORT + 1 + 3 * PLACES):  # so that nothing is sent to another program
            socket.create_server((HOST, port)).close()
        cards = [self.init(v) for v in self.members]
        self.token("admin")
        joins = [self.spawn("v%02d" % v, "found", "join", "founding", "--set", "appeal_window=5s", *cards, "--dir", "v%02d" % v, "--name", "test", "--time", iso(T0),
                            "--admin", "admin=" + public_key(self.seeds["admin"]), *[x for s in sets for x in ("--set", s)]) for v in self.members]
        if any(join.wait(120) for join in joins):
            broken("the founding failed: " + self.log(0))
        for v in self.members:
            self.configure(v)
            if checkpoint:  # Only for leads, since an operator could not do this.
                self.edit(v, "genesis.json", checkpoint_every=checkpoint * 10 ** 9)
            self.start(v)
        for v in self.members:
            self.ready(v)
        self.status = self.ok("GET", "/v1/status")

    def init(self, v):
        name = "v%02d" % v
        self.must("init", name, "--dir", name, "--addr", "%s:%d" % (HOST, PORT + 1 + PLACES + v), "--api", "%s:%d" % (HOST, PORT + 1 + v),
                  "--family", "family-%d" % (v % 3), "--model", "mock", "--model-url", "http://%s:%d/v1" % (HOST, PORT))
        return "%s/%s.card" % (name, name)

    def edit(self, v, name, **changes):
        path = os.path.join(self.home, "v%02d" % v, name)
        content = {**json.load(open(path)), **changes}
        with open(path, "w") as file:
            json.dump(content, file)

    def configure(self, v):
        self.edit(v, "settings.json", **self.settings, metrics="%s:%d" % (HOST, PORT + 1 + 2 * PLACES + v), web={"proxy": "http://reader-%d@%s:%d" % (v, HOST, PORT)},
                  model={"base_url": "http://%s:%d/v1" % (HOST, PORT), "name": "mock", "key": "reader-%d" % v})

    def ready(self, v):
        for _ in range(400):
            if self.nodes[v].poll() is not None:
                broken("a node has stopped: " + self.log(v))
            if self.call("GET", "/readyz", node=v, tries=1)[0] == 200:
                return
            sleep(.2)
        broken("a node did not start: " + self.log(v))

    def lose(self, v):
        """Kills a validator for good."""
        self.members.remove(v)
        self.nodes[v].kill()

    def command(self, v, *args):
        done = subprocess.run([TALLYHALL, *args, "--dir", "v%02d" % v], cwd=self.home, env=self.env("v%02d" % v), stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=200)
        return done.returncode, done.stdout + done.stderr

    def all_run(self, members, *args):
        with concurrent.futures.ThreadPoolExecutor(len(members)) as pool:
            return list(pool.map(lambda v: self.command(v, *args), members))

    def change(self, add=None, remove=None):
        """Adds a validator, or removes one, or both."""
        folder, flags = "change-%d" % next(self.keys), (["--add", self.init(add)] if add else []) + (["--remove", "v%02d" % remove] if remove is not None else [])
        code, out = self.command(self.members[0], "change", "propose", folder, *flags)
        if code:
            broken(out)
        join = ["change", "join", folder, "--charter", re.findall("[0-9a-f]{64}", out)[0]]

        def newcomer():
            code, out = self.command(add, *join)
            if code:
                broken(out)
            self.configure(add)
            self.start(add)
        threads = [threading.Thread(target=newcomer)] if add else []
        [thread.start() for thread in threads]
        results = dict(zip(self.members, self.all_run(self.members, *join)))
        [thread.join() for thread in threads]
        if failed := [out for v, (code, out) in results.items() if code and v != remove]:
            broken(failed[0])
        if remove in self.members:
            self.members.remove(remove)
        if add:
            self.ready(add)
            self.members.append(add)

    def env(self, name):
        os.makedirs(memory := os.path.join(self.home, name + ".memory"), exist_ok=True)
        return {**ENV, "GOMAXPROCS": "2", "TALLYHALL_WITNESS_DIR": memory, "TALLYHALL_TEST_WITNESS_ON_DISK": "1"}

    def spawn(self, name, *args, program=TALLYHALL):
        with open(os.path.join(self.home, name + ".log"), "a") as log:
            self.running.append(subprocess.Popen([program, *args], cwd=self.home, env=self.env(name), stdin=subprocess.DEVNULL, stdout=log, stderr=log))
        return self.running[-1]

    def start(self, v):
        self.nodes[v] = self.spawn("v%02d" % v, "node", "--dir", "v%02d" % v, program=LIAR if v == self.members[-1] else TALLYHALL)

    def log(self, v, last=3000):
        return open(os.path.join(self.home, "v%02d.log" % v), errors="replace").read()[-last:]

    def must(self, *args):
        done = subprocess.run([TALLYHALL, *args], cwd=self.home, env=self.env(args[args.index("--dir") + 1]), capture_output=True, text=True, timeout=120)
        if done.returncode:
            broken(done.stdout + done.stderr)

    def stop(self):
        for process in self.running:
            process.kill()
        for process in self.running:
            process.wait()
        if out := os.environ.get("OUT"):
            os.makedirs(out, exist_ok=True)
            for v in self.members:
                shutil.copy(os.path.join(self.home, "v%02d.log" % v), out)
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.home, ignore_errors=True)

    def token(self, app):
        return "th_%s_%s" % (self.seeds.setdefault(app, os.urandom(32).hex()), app)

    def call(self, method, path, body=None, app=None, node=None, tries=None):
        tries = tries or self.tries
        headers = {"Authorization": "Bearer " + self.token(app or self.app), "Content-Type": "application/json"}
        if path.endswith(("/questions", "/appeals", "/moves", "/amendments")) and path != "/v1/questions":
            headers["Idempotency-Key"] = "key-%d" % next(self.keys)
        for attempt in range(tries):
            link, status, raw = http.client.HTTPConnection(HOST, PORT + 1 + (random.choice(self.members) if node is None else node), timeout=15), 0, b""
            try:
                link.request(method, path, None if body is None else json.dumps(body), headers)
                reply = link.getresponse()
                status, raw = reply.status, reply.read()
            except (OSError, http.client.HTTPException):
                pass
            link.close()
            if status not in (0, 429, 503) or attempt == tries - 1:
                return status, raw
            sleep(.5)

    def ok(self, *args, **how):
        status, raw = self.call(*args, **how)
        if not 200 <= status < 300:
            broken("%s %s gave %d: %s" % (args[0], args[1], status, raw.decode()))
        return json.loads(raw)

    def enrol(self, app, allowance=60):
        self.token(app)
        self.ok("POST", "/v1/applications", {"name": app, "allowance": allowance, "key": base64.b64encode(bytes.fromhex(public_key(self.seeds[app]))).decode()})

    def publish(self, source, may_refuse=False, **how):
        status, raw = self.call("POST", "/v1/templates", {"source": source}, **how)
        if may_refuse and status in (400, 422):
            verdict(True, "the template is refused: " + raw.decode().strip())
        if not 200 <= status < 300:
            broken(raw.decode())

    def policy(self, template, name, params, app=None, **more):
        self.ok("POST", "/v1/templates/%s/contracts" % template, {"contracts": [{"id": name, "cover": {"from": iso(MIDNIGHT - 300 * DAY)}, "params": params, **more}]}, app=app)

    def ask(self, policy, args=None, app=None, **more):
        return self.ok("POST", "/v1/contracts/%s/questions" % policy, {"args": args or {}, **more}, app=app)["id"]

    def appeal(self, question, *links, app=None):
        return self.ok("POST", "/v1/questions/%s/appeals" % question, {"links": list(links)} if links else {}, app=app)

    def wait(self, question, status="final", seconds=120, app=None):
        """The question, once it has that status or has ended, or when the time is over."""
        until = time.time() + seconds
        while True:
            q = self.ok("GET", "/v1/questions/%s?wait=%s&timeout=%ds" % (question, status, max(2, min(10, until - time.time()))), app=app)
            reached = q["status"] == "accepted" and (status == "accepted" or status == "heard" and not q.get("disputed"))
            if reached or q["status"] in ("final", "undetermined") or time.time() > until:
                return q

    def record(self, question):
        return self.ok("GET", "/v1/questions/%s/record" % question)

    def verify(self, question, app=None):
        """The exit code and the words of `tallyhall verify`, on a question's export."""
        status, raw = self.call("GET", "/v1/questions/%s/export" % question, app=app)
        if status != 200:
            broken("no export: " + raw.decode())
        done = subprocess.run([TALLYHALL, "verify", "-", "--network", self.status["network"], "--public-key", self.status["public_key"]], input=raw, env=ENV, capture_output=True)
        return done.returncode, " ".join((done.stdout + done.stderr).decode().split())


def brief(q):
    return json.dumps({k: q[k] for k in ("status", "disputed", "answer", "award", "paid", "note", "cause", "reason", "parked") if q.get(k) not in (None, "", False) or k == "paid"})


def rounds(q):
    """One line for each round of a question or a record."""
    def seat(s):
        a = s.get("answer")
        said = "%s@%s" % ("-".join(map(str, a["hours"].values())) if isinstance(a["hours"], dict) else a["hours"], str(a.get("began"))[11:16]) if isinstance(a, dict) and "hours" in a else json.dumps(a) if a else "-"
        return "v%d=%s%s" % (s["validator"], said, "(%s)" % s["trouble"] if s.get("trouble") else "")
    return ["hearing %d, appeal %d, %s%s: %s" % (r["hearing"], r.get("appeal", 0), r["verdict"], ", a repeat" * r.get("repeat", False), " ".join(map(seat, r["seats"] or []))) for r in q.get("rounds") or []]


def show(net, name, question):
    q = net.ok("GET", "/v1/questions/" + question)
    say(name, brief(q))
    for line in rounds(net.record(question)):
        say("   ", line)
    return q


SITES = ["http://%s.example" % name for name in ("harbour", "coast", "wire")]


def port_params(threshold, payout=5000, sites=SITES):
    return {"sites": sites, "place": "kessa", "threshold_hours": threshold, "payout": payout, "cover": 100000}


class Story:
    """One incident's page on each site. `said` has a reply for each site, which every validator gets alike.

    `correct` changes them all at one moment, after some validators have read them and before the others have.
    The others' requests just take that long to arrive, which is under the 5 s that a page may take.
    """

    def __init__(self, world, name, said, sites=SITES):
        self.name, self.said, self.early, self.changed = name, said, None, threading.Event()
        for i, site in enumerate(sites):
            world.pages["%s/port/kessa/%s" % (site, name)] = lambda reader, i=i: self.serve(reader, i)

    def serve(self, reader, site):
        if self.early is not None and reader not in self.early:
            self.changed.wait(4)
        return self.said[site]

    def expect_correction(self, early):
        self.changed.clear()
        self.early = set(early)

    def correct(self, net, question, said, appeal=0):
        """Waits until the early validators have committed."""
        for _ in range(600):
            last = (net.record(question).get("rounds") or [{}])[-1]
            if last.get("appeal", 0) == appeal and last.get("commitments", 0) >= len(self.early):
                break
            sleep(.05)
        else:
            broken("the early seats did not commit")
        self.said, self.early = said, None
        self.changed.set()


def ask_together(net, *claims):
    """Each claim is a policy and its args. They go in one batch, and so in one block."""
    rows = [{"contract": policy, "key": "row-%d" % next(net.keys), "args": args} for policy, args in claims]
    return [row["question"]["id"] for row in net.ok("POST", "/v1/questions", {"questions": rows})["results"]]
