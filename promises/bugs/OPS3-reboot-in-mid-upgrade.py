#!/usr/bin/env python3
"""In mid-upgrade, the validator with the newest block drops out, and another's machine reboots. The control only kills that one's command."""

from kit.ops import json, main, say, signal, time, until, within


def stop_with_3_ahead(net):
    """Pauses stand in for the delay between machines, by which one may have a block more than the others."""

    def let_run(running, paused):
        for vs, how in (paused, signal.SIGSTOP), (running, signal.SIGCONT):
            for v in vs:
                net.nodes[v].send_signal(how)
        time.sleep(0.4)
        return max(net.call("/v1/status", v=v)["height"] for v in running)

    net.stop(0)
    until(lambda: let_run([1, 2], [3]) < let_run([3], [1, 2]), 40, "for validator 3 to be ahead")
    net.stop(1, 2, 3, how=signal.SIGKILL)


def test(net, control):
    net.found(4, net.old)
    net.order("suspend", "admin")
    net.checkpoint()
    stop_with_3_ahead(net)

    def begin(v):
        command = net.spawn("upgrade", "shared", "--dir", net.home(v), program=net.new)
        until(lambda: command.poll() is not None or (net.dir / f"shared/holding-{v}.json").exists())
        assert command.poll() is None, command.stdout.read()
        return command

    for v in 3, 2:  # Both lose power while they wait for the others.
        begin(v).kill()
    if not control:
        net.reboot(2)
    waiting = [begin(0), begin(1)]
    time.sleep(3)
    heights = [json.loads((net.dir / f"shared/holding-{v}.json").read_text())["height"] for v in range(4)]
    say("their newest blocks:", heights)
    assert heights[3] > max(heights[:3])
    for command in waiting:
        command.terminate()
        command.wait()

    rest = [0, 1, 2]
    for folder in "shared", "new", "shared", "newer":  # as the guide says, and then as the errors say
        done = net.convert(rest, folder, without=[3], timeout=15)
        for v, (code, out) in zip(rest, done):
            say(f"{folder}, validator {v}: exit {code}:", out.replace(str(net.dir), "").splitlines()[-1])
        if all(code == 0 for code, _ in done):
            break
    for name, program in ("new", net.new), ("old", net.old):
        for v in rest:
            net.launch(v, program)
        within(60, lambda: not net.up or all(map(net.ready, rest)))
        if all(map(net.ready, rest)):
            return False, f"three of four validators run on the {name} program"
        say(f"the {name} program:", net.log(0, 1))
        net.stop(*rest)
    return True, "three sound validators of four cannot finish the upgrade in any folder, and neither program starts"


main(test)
