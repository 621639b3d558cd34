#!/usr/bin/env python3
"""Validator 3 misses a recovery that gives up its blocks, and then an upgrade. In the control the network runs the new release throughout."""

from kit.ops import each, main, say, shutil, time, within


def test(net, control):
    net.found(4, None if control else net.old)
    others = [0, 1, 2]
    net.enrol("before")
    for v in others:
        net.must("backup", f"v{v}.backup", "--unencrypted", "--dir", net.home(v))
    time.sleep(2)
    net.enrol("given-up")
    time.sleep(2)
    reached = net.call("/v1/status")["height"] + 10
    net.stop(0, 1, 2, 3)
    for v in others:
        shutil.rmtree(net.home(v))
        net.reboot(v)
        net.must("restore", f"v{v}.backup", "--dir", net.home(v))
        net.settings(v, excuse_forks_through=reached)
    each(lambda v: net.must("recover", "recovery", "--dir", net.home(v), "--accept-loss", "--without", 3), others)
    net.start(*others)
    net.enrol("after")
    if not control:
        net.upgrade(["admin"], without=[3])
        [(code, out)] = net.convert([3], net.folder)
        say("upgrade at validator 3 exits", code)
        if code == 1:
            return False, "it is refused: " + out.splitlines()[-1]
    net.launch(3)
    within(60, lambda: net.ready(3) or net.send("/v1/status", v=3)[1].get("halted"))
    status = net.call("/v1/status", v=3)
    if status.get("halted") or net.ready(3):
        return False, "it says: " + status.get("halted", "ready")
    say(net.log(3, 1))
    return True, f"after a minute it has neither halted nor caught up, and says only: {status.get('trouble')}"


main(test)
