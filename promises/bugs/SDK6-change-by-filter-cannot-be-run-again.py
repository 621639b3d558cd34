#!/usr/bin/env python3
from kit.sdk import Broken, LONG_AGO, SITES, main, policy


def trial(net, control):
    if control:
        template, params = net.publish("port"), policy("")["params"]
    else:  # Its incidents are dated by the day.
        with open("examples/inspection_score.yaml") as file:
            template = net.publish(file.read())
        params = {"sites": SITES, "premises": "north-bakery", "zone": "Europe/London", "pass_mark": 70, "bonus": 400}
    net.create(template, [{"id": f"p-{n:04}", "params": params, "cover": {"from": LONG_AGO}} for n in range(1500)])

    def front(v):  # The link fails before the last request of the change gets through.
        return net.serve(lambda method, path, headers, body: None if path == "/v1/changes" and b"p-1499" in body else net.relay(v, method, path, headers, body))

    def left():
        return net.must("GET", "/v1/contracts/p-0000")["version"], net.must("GET", "/v1/contracts/p-1499")["version"]

    code, out, err = net.cli("contract", "cancel", "--prefix", "p-", "--timeout", "20s", nodes=[front(v) for v in range(4)])
    print("first run:", code, err[:110])
    if code == 0 or left() != (2, 1):
        raise Broken("the first run did not stop halfway")
    code, out, err = net.cli("contract", "cancel", "--prefix", "p-")
    print("second run:", code, *[line[:130] for line in out.splitlines()[:3]], err, sep="\n  ")
    return code != 0 or left() != (2, 2), f"the second run exited {code}, and the last policy is {'cancelled' if left()[1] == 2 else 'still in force'}"


main(trial)
