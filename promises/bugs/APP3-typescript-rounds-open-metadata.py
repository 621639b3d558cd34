#!/usr/bin/env python3
from kit.sdk import main, policy, subprocess


def trial(net, control):
    net.publish("port")
    net.story("kessa", 55)
    net.create("port", [policy("p1"), policy("p2")])
    app, n = net.typescript(), 123 if control else 12345678901234567891
    id = net.must("POST", "/v1/contracts/p1/questions", {"args": {}, "metadata": {"a": n}}, key="k")["id"]
    got = subprocess.check_output(
        [
            "node",
            "--input-type=module",
            "-e",
            'import {Tallyhall} from "@tallyhall/sdk"; console.log(String((await new Tallyhall(JSON.parse(process.argv[1])).get(process.argv[2])).metadata.a))',
            net.config(),
            id,
        ],
        cwd=app,
        text=True,
    ).strip()
    return got != str(n), f"sent {n}, got {got}"


main(trial)
