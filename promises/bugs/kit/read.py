"""Shared code for the finds. It runs the real program on invented files and on loopback mocks.

A script is called as `run BIN_DIR [--control]`, in the project's root.
It exits 1 while the bug shows, 0 when the behaviour is right, and 2 if the harness failed.
"""

import atexit
import http.server
import json
import os
import pathlib
import random
import re
import socket
import subprocess
import sys
import tempfile
import threading
import traceback


def broken(why):
    print("HARNESS FAILED:", why)
    sys.exit(2)


def _crashed(*info):
    traceback.print_exception(*info)
    sys.stdout.flush()
    atexit._run_exitfuncs()  # stops any nodes, and removes the folders
    os._exit(2)


_scratch = tempfile.TemporaryDirectory()
sys.excepthook = _crashed
if len(sys.argv) < 2:
    broken("usage: run BIN_DIR [--control]")
TALLYHALL = os.path.join(os.path.abspath(sys.argv[1]), "tallyhall")
CONTROL = "--control" in sys.argv[2:]
ENV = {k: v for k, v in os.environ.items() if not k.lower().endswith("_proxy") and not k.startswith("TALLYHALL_")}
ENV["GOMAXPROCS"] = "2"


def folder():
    return pathlib.Path(tempfile.mkdtemp(dir=_scratch.name))


def write(where, files):
    for path, content in files.items():
        (where / path).parent.mkdir(parents=True, exist_ok=True)
        (where / path).write_bytes(content if isinstance(content, bytes) else content.encode())


def tallyhall(*args, cwd=None, timeout=120):
    return subprocess.run([TALLYHALL, *map(str, args)], cwd=cwd, env=ENV, capture_output=True, text=True, timeout=timeout)


def example(name):
    """The text of an example that is built into the program."""
    where = folder()
    tallyhall("contract", "new", "t", "--from", name, cwd=where)
    return (where / "t.yaml").read_text()


def recipe(name):
    """The text of a recipe in docs/RECIPES.md."""
    for block in re.findall(r"```yaml\n(.*?)```", pathlib.Path("docs/RECIPES.md").read_text(), re.S):
        if block.startswith("name: %s\n" % name):
            return block
    broken("docs/RECIPES.md has no recipe " + name)


def read(name, content, *flags):
    """What `tallyhall read --json` makes of a file."""
    where = folder()
    write(where, {name: content})
    return read_at(name, *flags, cwd=where)


def read_at(address, *flags, cwd=None):
    done = tallyhall("read", "--json", *flags, address, cwd=cwd)
    try:
        return json.loads(done.stdout)
    except ValueError:
        return {"error": (done.stdout + done.stderr).strip(), "usage": True}


def try_case(template, params, pages, model=None, flags=(), timeout=120, may_refuse=False, **case):
    """What `contract try --json` says of one case, on saved pages."""
    where = folder()
    files = {"t.yaml": template, "cases/t.yaml": json.dumps({"params": params, "cases": [{"name": "case", **case}]})}
    files.update({"pages/" + path: text for path, text in pages.items()})
    if model:
        files["panel.yaml"] = json.dumps([{"name": "mock", "copies": 2, **model}])
    write(where, files)
    done = tallyhall("contract", "try", "t.yaml", "--json", *flags, *(["--models", "panel.yaml"] if model else []), cwd=where, timeout=timeout)
    try:
        return json.loads(done.stdout)[0]
    except (ValueError, KeyError):
        if may_refuse:
            return {"outcome": "refused", "why": (done.stdout + done.stderr).strip()}
        broken("contract try did not run: " + done.stdout + done.stderr)


def answered(result):
    """Whether any member came to an answer. "Nothing reported" is one. "Unheard" is not."""
    return any(opinion.get("answer") for opinion in result.get("opinions") or [])


def told(result):
    first = (result.get("opinions") or [{}])[0]
    shown = {k: v for k, v in first.items() if k not in ("member", "readings", "support", "award", "paid")}
    return "outcome %s, %s" % (result["outcome"], result.get("why") or json.dumps(shown, ensure_ascii=False)[:700])


def article(headline, *paragraphs, published=None, head=""):
    if published:
        head += '<meta property="article:published_time" content="%s">' % published
    body = "".join(p if re.match(r"<(pre|table|ol|ul|div|p|dl)\b", p) else "<p>%s</p>" % p for p in paragraphs)
    return '<!doctype html><html><head><meta charset="utf-8"><title>%s</title>%s</head><body><article><h1>%s</h1>%s</article></body></html>' % (headline, head, headline, body)


def rss(*items):
    """Each item is a title, an address and a time."""
    return '<?xml version="1.0"?><rss version="2.0"><channel><title>News</title>%s</channel></rss>' % "".join(
        "<item><title>%s</title><link>%s</link><pubDate>%s</pubDate></item>" % (t, a.replace("&", "&amp;"), d) for t, a, d in items
    )


def _ports():
    return random.sample(range(11000, 12000), 1000)


_given = set()


def free_port():
    for port in _ports():
        with socket.socket() as s:
            try:
                s.bind(("127.0.0.1", port))
            except OSError:
                continue
        if port not in _given:
            _given.add(port)
            return port
    broken("no free port")


def serve(respond):
    """Serves respond(method, path, headers, body), which returns a status, headers and a body. Returns the address."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self):
            sent = self.rfile.read(int(self.headers.get("Content-Length") or 0))
            status, headers, body = respond(self.command, self.path, self.headers, sent)
            body = body if isinstance(body, bytes) else body.encode()
            self.send_response(status)
            for name, value in {"Content-Length": str(len(body)), **headers}.items():
                self.send_header(name, value)
            self.end_headers()
            if self.command != "HEAD":
                self.wfile.write(body)

        do_POST = do_HEAD = do_GET

        def log_message(self, *_):
            pass

    class Server(http.server.ThreadingHTTPServer):
        def handle_error(self, *_):
            if not isinstance(sys.exc_info()[1], OSError):
                traceback.print_exc()

    server = Server(("127.0.0.1", free_port()), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return "http://127.0.0.1:%d" % server.server_address[1]


JSON = {"Content-Type": "application/json"}


def completion(reply, finish="stop", **usage):
    text = reply if isinstance(reply, str) else json.dumps(reply)
    return 200, JSON, json.dumps({"choices": [{"finish_reason": finish, "message": {"role": "assistant", "content": text}}], "usage": usage})


def page_in(request):
    """The page's text in a request to a model, or "" if it has none."""
    found = re.search(r"<page-(\w+)>\n[^\n]*\n(.*)\n</page-\1>", request["messages"][-1]["content"], re.S)
    return found.group(2) if found else ""


SILENT = {"answer": "not_reported", "quote": ""}


def model(reader):
    """The settings of a mock model that gives reader(text of the page)."""
    return {"base_url": serve(lambda m, p, h, body: completion(reader(page_in(json.loads(body))))) + "/v1"}


def pdf(content, fonts=None, extra=(), catalog="", resources=""):
    """A PDF of one page. Objects in extra are numbered from 5."""
    fonts = fonts or "/F1 << /Type /Font /Subtype /Type1 /BaseFont /Helvetica /Encoding /WinAnsiEncoding >>"
    objects = [
        "<< /Type /Catalog /Pages 2 0 R %s >>" % catalog,
        "<< /Type /Pages /Kids [3 0 R] /Count 1 >>",
        "<< /Type /Page /Parent 2 0 R /MediaBox [0 0 595 842] /Contents 4 0 R /Resources << /Font << %s >> %s >> >>" % (fonts, resources),
        stream(content),
        *extra,
    ]
    out, places = "%PDF-1.6\n", []
    for n, body in enumerate(objects, 1):
        places.append(len(out))
        out += "%d 0 obj\n%s\nendobj\n" % (n, body)
    table = len(out)
    out += "xref\n0 %d\n0000000000 65535 f \n" % (len(objects) + 1) + "".join("%010d 00000 n \n" % p for p in places)
    out += "trailer\n<< /Size %d /Root 1 0 R >>\nstartxref\n%d\n%%%%EOF\n" % (len(objects) + 1, table)
    return out.encode("latin-1")


def stream(text):
    return "<< /Length %d >>\nstream\n%s\nendstream" % (len(text), text)


_checks = []


def check(right, wanted, got):
    _checks.append(right)
    print("PASS" if right else "FAIL", "wanted:", wanted)
    print("     got:", got)


def finish():
    sys.exit(0 if all(_checks) else 1)


# A market on the example event_market. The bridge opened on 12 October, and three papers said so.
PAPERS = ["a.example", "b.example", "c.example"]
OPENED = "The Orvik bridge opened to traffic at 10:00 UTC on 12 October 2025."
REPORT = article("Orvik bridge opens", OPENED, "Hundreds of drivers queued to be among the first to cross the water.", published="2025-10-12T12:00:00Z")


def try_market(files, feed="feed.xml", patterns=("/news/*",)):
    """Asks after the deadline. files(site) gives the pages of each paper. The model reads without fault."""
    pages = {site + "/" + path: text for site in PAPERS for path, text in files("http://" + site).items()}
    params = {
        "feeds": ["http://%s/%s" % (site, feed) for site in PAPERS],
        "articles": list(patterns),
        "event": "The Orvik bridge opens to traffic.",
        "words": ["Orvik", "bridge"],
        "opens": "2025-10-01",
        "closes": "2025-12-31",
        "pot": 900,
    }
    yes = {"answer": {"happened": True, "when": "2025-10-12T10:00:00Z"}, "quote": OPENED}
    return try_case(example("event_market"), params, pages, model(lambda page: yes if OPENED in page else SILENT), asked="2026-01-05T12:00:00Z")


def award(result):
    """The award that a case came to, or None if it came to none."""
    return int(result["outcome"]) if str(result["outcome"]).isdigit() else None


def try_port(page, reader, kind="html"):
    """Tries the example port_closure, which pays 1000 over 48 hours, with one page on three sites."""
    params = {"sites": ["http://" + site for site in PAPERS], "place": "tarn", "threshold_hours": 48, "payout": 1000, "cover": 5000}
    pages = {"%s/port/tarn/gale%s" % (site, "." + kind if kind else ""): page for site in PAPERS}
    return try_case(example("port_closure"), params, pages, model(reader), args={"incident": "gale"}, asked="2026-01-20T12:00:00Z")


def reads_hours(page):
    """A model that gives just the first figure that it is shown after "Hours closed:"."""
    found = re.search(r"Hours closed: (\d+)", page)
    if not found:
        return SILENT
    return {"answer": {"closed": True, "began": "2026-01-05T06:00:00Z", "hours": int(found.group(1)), "summary": ""}, "quote": found.group(0)}


def try_high(page, reader, kind="html"):
    """Tries the recipe daily_high on one page. The bracket of 54 to 55 degrees pays 100."""
    terms = {"page": "http://a.example/daily", "station": "Tarn", "day": "2026-01-05", "zone": "UTC", "low": 54, "high": 55}
    return try_case(recipe("daily_high"), terms, {"a.example/daily" + ("." + kind if kind else ""): page}, model(reader), asked="2026-01-20T12:00:00Z")


def reads_high(page):
    """A model that gives the figure under "High" in the row of 5 January. It goes by bars, or else by alignment, or else by order."""
    lines = page.split("\n")
    head = next((line for line in lines if "High" in line and "Low" in line), None)
    row = next((line for line in lines if "2026-01-05" in line), None)
    if not head or not row:
        return SILENT
    if "|" not in head and "  " in head:
        cell = row[head.index("High") : head.index("High") + len("High")]
    else:
        split = (lambda line: [c.strip() for c in line.split("|")]) if "|" in head else str.split
        cell = dict(zip(split(head), split(row))).get("High", "")
    return {"answer": {"degrees": int(cell)}, "quote": row} if cell.strip().isdigit() else SILENT
