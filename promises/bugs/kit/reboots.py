"""What the operator's finds share, on top of ops.py."""

import os
import subprocess
import time

from kit.ops import SITES, until, within


def passphrase(net, words="a long and right passphrase"):
    file = net.dir / "passphrase"
    file.write_text(words + "\n")
    net.env["TALLYHALL_PASSPHRASE_FILE"] = str(file)


def flip(file, at=-5):
    """One flipped bit, in place."""
    content = bytearray(file.read_bytes())
    content[at] ^= 1
    file.write_bytes(content)


def status(net, v):
    return net.send("/v1/status", v=v, timeout=3)[1]


def comes_up(net, v, seconds=40):
    net.launch(v)
    within(seconds, lambda: net.ready(v) or net.nodes[v].poll() is not None)
    return net.ready(v)


def in_epoch(net, number, who):
    until(lambda: all(status(net, v).get("epoch") == number for v in who), what=f"for epoch {number}")


def old_program(net):
    """The release before, from OLD or else built from the checkout's history."""
    if os.environ.get("OLD"):
        return os.environ["OLD"]
    source = net.dir / "old-source"
    source.mkdir()
    subprocess.run(f"git archive fe2fbafc | tar -x -C {source}", shell=True, check=True)
    subprocess.run(["go", "build", "-o", net.dir / "old", "./cmd/tallyhall"], cwd=source, check=True)
    return str(net.dir / "old")


def old_book(net, n=4, **how):
    """A network of the release before, with one paid claim."""
    net.found(n, program=old_program(net), **how)
    net.enrol()
    net.publish(subprocess.check_output(["git", "show", "fe2fbafc:examples/port_closure.yaml"], text=True))
    for policy in "policy", "second":
        net.insure(policy, "port_closure", {"sites": SITES, "place": "kessa", "threshold_hours": 48, "payout": 5000, "cover": 20000})
    net.report("/port/kessa/latest", closed=True, began="2025-06-10T06:00:00Z", hours=70)
    result = net.ask("policy")
    assert result["status"] == "final", result
    return result


def stop_quietly(net):
    """Steps 2 and 3 of UPGRADING."""
    net.order("close", "network")
    time.sleep(3)
    stamp = lambda v: (f := net.home(v) / "data/store/checkpoint.s2").exists() and f.stat().st_mtime_ns
    before = {v: stamp(v) for v in net.up}
    until(lambda: all(stamp(v) != before[v] for v in before), 150, "for a checkpoint")
    time.sleep(1)
    net.stop(*net.up)
    net.program = net.new
