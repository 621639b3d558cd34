#!/usr/bin/env python3
from kit.sdk import json, main, policy


def trial(net, control):
    net.publish("port")
    net.story("kessa", 55)
    net.create("port", [policy("p1"), policy("p2")])
    net.ended(net.ask("p1", "k"))
    code, out, err = net.cli("questions", "--totals", "--json", "--template", "port" if control else "port@1")
    if code == 4:
        return False, err
    paid = json.loads(out)["paid"]
    return paid != 1000, f"1000 was paid, and the totals say {paid}"


main(trial)
