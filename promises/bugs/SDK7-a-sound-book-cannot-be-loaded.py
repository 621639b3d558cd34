#!/usr/bin/env python3
import os
from kit.sdk import Broken, SITES, json, main


def trial(net, control):
    with open("examples/port_closure.yaml") as file:
        source = file.read()
    for old, default in ("sites: {type: list,", SITES), ("threshold_hours: {type: number,", 48), ("cover: {type: int,", 5000):
        if old not in source:
            raise Broken("the example has changed")
        source = source.replace(old, f"{old} default: {json.dumps(default)},")
    template = net.publish(source)
    params = {"place": "kessa", "payout": 1000}
    if control:  # The same policies, with their defaults written out.
        params |= {"sites": SITES, "threshold_hours": 48, "cover": 5000}
    with open(os.path.join(net.dir, "book.json"), "w") as file:
        json.dump([{"id": f"p-{n}", "params": params, "watch": {"every": "1h"}} for n in range(5000)], file)
    code, out, err = net.cli("contract", "create", template, "--from", "book.json")
    return code != 0, f"a book of 5,000 sound policies: exit {code}: {(out + err)[:250]}"


main(trial)
