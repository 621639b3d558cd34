#!/usr/bin/env python3
import os
from kit.sdk import json, main, policy, subprocess

from wire import question_id


def trial(net, control):
    brightwater = [net.go("./examples/brightwater"), "-network", "network.json"]
    net.publish("port")
    net.story("kessa", 55)
    net.create("port", [policy("reinsured", askers=["acme"])], token=net.token if control else net.enrol("reinsurer"))
    with open(os.path.join(net.dir, "network.json"), "w") as file:
        json.dump({"app": "acme", "token": net.token, "network": net.network, "public_key": net.public_key, "nodes": [{"url": url} for url in net.urls]}, file)
    with open(os.path.join(net.dir, "claims.csv"), "w") as file:
        file.write("claim,policy,incident,statement\nclaim-1,reinsured,latest,We waited.\n")
    if subprocess.run([*brightwater, "claim", "claims.csv"], cwd=net.dir, capture_output=True, timeout=60).returncode:
        return False, "the claim was refused"
    status = net.ended(question_id("acme", "claim-1"))["status"]
    try:
        return False, f"pay exited {subprocess.run([*brightwater, 'pay'], cwd=net.dir, capture_output=True, timeout=100).returncode}"
    except subprocess.TimeoutExpired as error:
        return True, f"the only claim was {status} before pay began; 100 s later pay still runs, and has said {(error.stdout or b'') + (error.stderr or b'')!r}"


main(trial)
