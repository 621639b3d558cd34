#!/usr/bin/env python3
import os

from kit.sdk import ROOT, json, main, subprocess

HERE = os.path.dirname(os.path.abspath(__file__))


def trial(net, control):
    brightwater = net.go("./examples/brightwater")
    if not control:  # as `brightwater import` of the release before does
        with open(os.path.join(HERE, "SDK15-port_closure.yaml")) as file:
            net.publish(file.read())
    with open(os.path.join(net.dir, "network.json"), "w") as file:
        json.dump({"app": "acme", "token": net.token, "network": net.network, "public_key": net.public_key, "nodes": [{"url": url} for url in net.urls]}, file)
    done = subprocess.run([brightwater, "-network", "network.json", "import", os.path.join(ROOT, "examples/brightwater/policies.csv")], cwd=net.dir, capture_output=True, text=True, timeout=60)
    return done.returncode != 0, f"import exited {done.returncode}: {(done.stdout or done.stderr).strip()}"


main(trial)
