"""held.py PROGRAM FILE: saves, as specimen.py does, a network whose one question is held for an appeal's links."""

import http.server
import json
import sys
import tempfile
import threading
import time
from http.client import HTTPConnection
from pathlib import Path

from network import Json, Network, until
from specimen import Book, keep_little_log, save

SITES = [f"http://{name}.example/port" for name in ("evening-post", "town-crier", "open-data")]


class Outage(http.server.BaseHTTPRequestHandler):
    """Is a proxy to the world, but for the pages that the appeal links to."""

    world = ""

    def do_GET(self) -> None:
        status, kind, body = 503, "text/plain", b""
        if not self.path.endswith("/correction"):
            world = HTTPConnection(self.world)
            world.request("GET", self.path)
            page = world.getresponse()
            status, kind, body = page.status, page.headers["Content-Type"], page.read()
        self.send_response_only(status)
        self.send_header("Content-Type", kind)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


def begin_outage(net: Network) -> None:
    Outage.world = net.info["world"].removeprefix("http://")
    proxy = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Outage)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    for v in net.up:
        net.stop(v)
        (net.home(v) / "settings.json").write_text(json.dumps(net.settings(v) | {"web": {"proxy": f"http://127.0.0.1:{proxy.server_port}"}}))
        net.start(v)


def hold(net: Network) -> Json:
    keep_little_log(net)
    begin_outage(net)
    net.run("token", "create", "desk", "--dir", net.folder)
    book, params = Book(net), {"feeds": [f"{site}/feed.xml" for site in SITES], "articles": ["/port/news/*"], "port": "Orvik", "payout": 100}
    net.call("/v1/contracts", {"template": "port_reports", "id": "held", "params": params, "cover": {"from": "2025-01-01T00:00:00Z"}})
    net.await_checkpoint()
    time.sleep(30)  # The hold is then young at the next, and so its tries come soon.
    asked = book.ask("held", "held", "accepted", args={"day": "2025-11-04"})
    path = f"/v1/questions/{asked['id']}"
    net.call(f"{path}/appeals", {"reason": "It was corrected.", "overturns": 0, "links": [f"{site}/news/correction" for site in SITES]}, "appeal")
    until(lambda: "parked" in net.call(path))
    asked["stood"] = net.call(path)
    net.order("suspend", "demo")
    if net.can_close:
        net.order("close", "network")
    return {"network": net.info["network"], "public_key": net.info["public_key"], "tokens": book.tokens, "open": book.open, "closed": net.can_close}


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        network = Network(Path(folder))
        try:
            network.open(sys.argv[1])
            save(network, hold(network), sys.argv[2])
        finally:
            network.close()
