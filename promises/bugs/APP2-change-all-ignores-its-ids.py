#!/usr/bin/env python3
from kit.sdk import Broken, json, main, policy, subprocess


def trial(net, control):
    net.publish("port")
    net.story("kessa", 55)
    net.create("port", [policy("p1"), policy("p2")])
    change = {"filter": {"prefix": "p1"} if control else {"template": "port"}, "cancel": {}, **({} if control else {"contracts": ["p1"]})}
    done = subprocess.run(
        [
            net.python(),
            "-c",
            'import json,sys,tallyhall; c=json.loads(sys.argv[1]); tallyhall.Tallyhall(c["nodes"],network=c["network"],public_key=c["publicKey"],token=c["token"]).change_all(json.loads(sys.argv[2]))',
            net.config(),
            json.dumps(change),
        ],
        capture_output=True,
        text=True,
    )
    if done.returncode and "contracts" not in done.stderr.splitlines()[-1]:
        raise Broken(done.stderr)
    status = net.must("GET", "/v1/contracts/p2")["status"]
    return status != "active", f"p2 was not named, and is {status}"


main(trial)
