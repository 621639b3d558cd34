#!/usr/bin/env python3
"""Three of four upgrade. One of them then stays down, and the fourth follows the guide. In the control, the log has gone on before that one goes down."""

from kit.ops import each, main, say, within


def test(net, control):
    net.found(4, net.old)
    net.stop(3)
    net.quiet_stop(["admin"])
    done = net.convert([0, 1, 2], without=[3]) + net.convert([3])
    assert all(code == 0 for code, _ in done), done
    net.program = net.new
    if control:
        net.start(0, 1, 2)
        net.stop(0, 1, 2)
    each(net.launch, [0, 1, 3])
    if within(100, lambda: all(map(net.ready, [0, 1, 3]))):
        return False, "three of four validators run, and the log goes on"
    for v in 0, 1, 3:
        status = net.call("/v1/status", v=v)
        say("validator", v, "is at", status["height"], "and says:", status.get("trouble"))
    return True, "three of four validators run, none has rebooted or lost a disk, and no block has come for 100 s"


main(test)
