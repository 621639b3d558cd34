#!/usr/bin/env python3
from kit.sdk import Broken, SITES, book, main, policy, subprocess, time


PYTHON = """
import json, sys
from tallyhall import Tallyhall
c = json.loads(sys.argv[1])
print(Tallyhall(c["nodes"], network=c["network"], public_key=c["publicKey"], token=c["token"]).wait(sys.argv[2]))
"""
TYPESCRIPT = """
import { Tallyhall } from "@tallyhall/sdk";
console.dir(await new Tallyhall(JSON.parse(process.argv[1])).wait(process.argv[2], "final"), { depth: 9 });
"""


def trial(net, control):
    python, app = net.python(), net.typescript()
    net.publish(book.source("news").replace("appeal_window: 6s", "appeal_window: 15s"))
    net.create("news", [policy("p-1")])
    then, pages = time.time() - 3 * 86400, {}
    for site in SITES:
        pages[site + "/news/1/port"] = book.page("kessa/latest", book.closure(then - 3 * 86400, 55), then)
        pages[site + "/feed.xml"] = book.feed(site, [(site + "/news/1/port", then)])
    net.tell({"pages": pages})
    id = net.ask("p-1", "claim-1")
    net.must("GET", f"/v1/questions/{id}?wait=accepted")
    net.must("POST", f"/v1/questions/{id}/appeals", {"links": [] if control else [site + "/news/2/port" for site in SITES]})  # They give 404.
    result = net.ended(id)
    print("the node:", result["status"], result["paid"], result.get("note"), "-", result.get("reason"))
    if ("link_unread" in result.get("note", "")) == control:
        raise Broken("the note is not as it should be")
    given = {
        "Python": subprocess.check_output([python, "-c", PYTHON, net.config(), id], text=True),
        "TypeScript": subprocess.check_output(["node", "--input-type=module", "-e", TYPESCRIPT, net.config(), id], cwd=app, text=True),
    }
    lost = [sdk for sdk, text in given.items() if "/news/2/port" in result.get("reason", "") and "/news/2/port" not in text]
    return lost, f"the SDKs whose final result lacks the link that the sealed one names: {lost}"


main(trial)
