#!/usr/bin/env python3
import sys

try:
    from kit.ops import SITES, json, main, old_file, say
except Exception as error:
    print("HARNESS FAILED:", error)
    sys.exit(2)

# Two commands with bare dates are run again after an upgrade. In the control they give moments.


def test(net, control):
    net.found(4, net.old)
    net.enrol()
    net.publish(old_file("examples/port_closure.yaml"))
    net.env["TALLYHALL_TOKEN"], hour = net.token("acme"), "T00:00:00Z" * control
    terms = json.dumps({"sites": SITES, "place": "kessa", "threshold_hours": 48, "payout": 1000, "cover": 5000})
    commands = ["contract", "create", "port_closure", "p", terms, "--cover-until", "2038-01-01" + hour], ["contract", "renew", "p", "--until", "2039-01-01" + hour, "--key", "r"]
    for command in commands * 2:
        net.must(*command, "--node", net.url(0))
    net.upgrade(["admin", "acme"])
    again = [net.cli(*command, "--node", net.url(0)) for command in commands]
    say(*again)
    return any(code for code, _ in again), f"both could be repeated before the upgrade; after it they exit {[code for code, _ in again]}"


main(test)
