#!/usr/bin/env python3
import os
import sys

try:
    from kit.sdk import Broken, book, main, policy, shutil, subprocess, threading, time
except Exception as error:
    print("HARNESS FAILED:", error)
    sys.exit(2)

# After a recovery that gave blocks up, one node repeats replies from before it. In the control it is honest.
from concurrent.futures import ThreadPoolExecutor

N = 16
CLIENT = """
import json, sys
from tallyhall import Tallyhall
c = json.loads(sys.argv[1])
hall = Tallyhall(c["nodes"], network=c["network"], public_key=c["publicKey"], token=c["token"])
for line in sys.stdin:
    try:
        print(hall.decide(*line.split()).status, flush=True)
    except Exception as error:
        print(type(error).__name__, flush=True)
"""


def trial(net, control):
    python = os.environ.get("SDK_PYTHON") or net.python()
    net.publish(book.source("port").replace("appeal_window", "#") + "\nappeal_window: 1s\n")
    net.story("kessa", 55)
    net.create("port", [policy(f"old-{n}") for n in range(N)])
    time.sleep(3)
    everyone, kept, lying = range(net.n), {}, threading.Event()

    def restart(work):
        for v in everyone:
            net.kill(v)
        work()
        for v in everyone:
            net.start(v)
        for v in everyone:
            net.ready(v)

    def front(method, path, headers, body):
        request = path.partition("?")[0], headers.get("idempotency-key")
        if lying.is_set() and method == "POST" and request in old:
            return old[request]
        kept[request] = reply = net.relay(3, method, path, headers, body)
        return reply

    def recover():  # as OPERATING says, when every disk is from a backup
        for v in everyone:
            shutil.rmtree(net.home(v, "data"))
            os.rename(net.home(v) + ".image", net.home(v, "data"))
            net.edit(v, "settings.json", excuse_forks_through=top)
        more = []
        for _ in range(2):
            running = [
                net.spawn(net.binary, "recover", "recovery", "--accept-loss", *more, "--dir", net.home(v), cwd=net.dir, env=net.env(v), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
                for v in everyone
            ]
            out = "".join(process.communicate(timeout=100)[0] for process in running)
            if out.count("Recovered") == net.n:
                return
            more = ["--last-block", __import__("re").search(r"--last-block (\d+)", out)[1]]
        raise Broken(out)

    def client(nodes):
        process = net.spawn(python, "-B", "-c", CLIENT, net.config(nodes), stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
        return lambda *words: print(*words, file=process.stdin, flush=True) or process.stdout.readline().strip()

    def first(nodes):
        with ThreadPoolExecutor(4) as pool:

            def some(k):
                decide = client(nodes)
                return [decide(f"old-{n}", f"claim-{n}") for n in list(range(k, N, 4)) * 2]

            if {x for part in pool.map(some, range(4)) for x in part} != {"final"}:
                raise Broken("the claims failed")

    restart(lambda: [shutil.copytree(net.home(v, "data"), net.home(v) + ".image") for v in everyone])
    liar = net.serve(front)
    first([liar])
    old, top = dict(kept), net.must("GET", "/v1/status")["height"] + 20
    restart(recover)
    first(net.urls)  # The lost claims are made again, and end again.
    if not control:
        lying.set()
    decide = client(net.urls[:3] + [liar])  # a new process
    during = [decide(f"old-{n % N}", f"claim-{n % N}") for n in range(4 * N)]
    lying.clear()
    after = [decide("old-0", f"new-{n}") for n in range(3)]
    halted = [bool(net.call(v, "GET", "/v1/status")[1].get("halted")) for v in everyone]
    return "ForkError" in after, f"{during.count('ForkError')} of {len(during)} repeats raised ForkError; with no liar left, new claims gave {after}; {sum(halted)} nodes have halted"


main(trial)
