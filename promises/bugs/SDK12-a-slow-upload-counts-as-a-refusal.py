#!/usr/bin/env python3
import os
import sys

from kit.sdk import Broken, HOST, json, main, policy, subprocess

HERE = os.path.dirname(os.path.abspath(__file__))


def trial(net, control):
    brightwater = net.go("./examples/brightwater")
    net.publish("port_shared")
    net.story("kessa", 55)
    net.create("port_shared", [policy(f"p-{n}") for n in range(1000)])
    fronts = [net.base + 70 + v for v in range(net.n)]
    link = net.spawn(
        sys.executable,
        os.path.join(HERE, "kit/link.py"),
        HOST,
        "12500000" if control else "250000",
        "12500000",  # 2 Mbit/s up
        *[f"{front}:{net.api(v)}" for v, front in enumerate(fronts)],
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
    )
    if not link.stdout.readline():
        raise Broken("the link did not start")
    with open(os.path.join(net.dir, "network.json"), "w") as file:
        json.dump({"app": "acme", "token": net.token, "network": net.network, "public_key": net.public_key, "nodes": [{"url": f"http://{HOST}:{port}"} for port in fronts]}, file)
    with open(os.path.join(net.dir, "claims.csv"), "w") as file:
        file.write("claim,policy,incident,statement\n" + "".join(f"claim-{n},p-{n},latest,{'word ' * 200}\n" for n in range(1000)))
    done = subprocess.run([brightwater, "-network", "network.json", "claim", "claims.csv"], cwd=net.dir, capture_output=True, text=True, timeout=240)
    return done.returncode != 0, f"1,000 claims, of 1 MB in all: exit {done.returncode}: {(done.stdout or done.stderr).strip().splitlines()[-1]}"


main(trial)
