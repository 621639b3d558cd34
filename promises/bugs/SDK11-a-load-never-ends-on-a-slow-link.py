#!/usr/bin/env python3
import os
import sys

from kit.sdk import Broken, HOST, SITES, json, main, subprocess, time

HERE = os.path.dirname(os.path.abspath(__file__))


def trial(net, control):
    with open("examples/port_closure.yaml") as file:
        net.publish(file.read())
    terms = {"place": "kessa", "threshold_hours": 48, "payout": 1000, "cover": 5000, "sites": SITES}
    with open(path := os.path.join(net.dir, "book.json"), "w") as file:
        json.dump([{"id": f"p-{n}", "params": terms} for n in range(40_000)], file, separators=(",", ":"))
    up = 12_500_000 if control else int(os.environ.get("UP", 625_000))  # bytes a second; 5 Mbit/s
    fronts = [net.base + 70 + v for v in range(net.n)]
    link = net.spawn(
        sys.executable, os.path.join(HERE, "kit/link.py"), HOST, str(up), "12500000", *[f"{front}:{net.api(v)}" for v, front in enumerate(fronts)], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
    )
    if not link.stdout.readline():
        raise Broken("the link did not start")
    print(f"the book has {os.path.getsize(path) / 1e6:.1f} MB, so its check and its load need {2 * os.path.getsize(path) / up:.0f} s of the link")
    began = time.time()
    code, out, err = net.cli("contract", "create", "port_closure", "--from", path, "--json", "--timeout", "180s", nodes=[f"http://{HOST}:{port}" for port in fronts], timeout=270)
    return code != 0, f"after {time.time() - began:.0f} s the command exited {code}: {(err or out)[:260]}"


main(trial)
