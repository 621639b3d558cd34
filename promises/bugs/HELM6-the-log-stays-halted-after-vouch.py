"""Two of four machines reboot. One of them dies again while the four restart the log, and the other vouches.

The moment matters, so this tries until the log sticks, or the time is up. In the control the second machine never comes back.
"""

import json
import signal
import time

from kit.ops import main, one_result, say, until, within
from kit.reboots import status


def test(net, control):
    one_result(net)
    over, tries = time.time() + (50 if control else 170), 0

    def mark(v):
        try:
            return tuple(json.loads((net.home(v) / "signed").read_text().splitlines()[-1].split(" ")[0])["last"].values())
        except ValueError:
            return 0, 0, 0

    def vouch(who):
        for v in who:
            until(lambda: net.cli("vouch", "--dir", net.home(v))[0] == 0, 30, "for vouch to be taken")

    while time.time() < over:
        tries += 1
        rebooted = [tries % 4, (tries + 1 + tries // 4 % 3) % 4]
        net.stop(0, 1, 2, 3, how=signal.SIGKILL)
        before, dead = max(mark(v)[0] for v in range(4)), None
        for v in rebooted:
            net.reboot(v)
        if control:
            dead = rebooted[0]
        for v in {0, 1, 2, 3} - {dead}:
            net.launch(v)
        end = time.time() + 20
        while dead is None and time.time() < end and max(mark(v)[0] for v in rebooted) < before + 3:
            for v, other in rebooted, rebooted[::-1]:
                height, round, step = mark(v)
                if height >= before and round >= 2 and step == 0 and dead is None:  # v has just proposed a block
                    net.stop(dead := other, how=signal.SIGKILL)
            time.sleep(0.001)
        if dead is not None:
            rest = net.up
            top = max(mark(v)[0] for v in range(4))
            moves = lambda seconds: within(seconds, lambda: all(status(net, v).get("height", 0) > top + 1 for v in rest))
            vouch(v for v in rebooted if v != dead)
            moved = moves(45)
            say(f"try {tries}: {rebooted} rebooted, {dead} is down, and the log", "goes on" if moved else "is stuck", [mark(v) for v in rest])
            if not moved:
                say("the status says:", status(net, rest[0]).get("trouble"))
                net.stop(*rest)
                for v in rest:
                    net.launch(v)
                vouch(rest)
                again = "cured it" if moves(30) else "did not help"
                return True, f"three of four run, and the rebooted one has vouched, but no block came in 45 s. Restarting all three and vouching again {again}"
            net.reboot(dead)
            net.launch(dead)
        until(lambda: all(map(net.ready, range(4))), 60, "with all four back")
        time.sleep(1.5)
    return False, f"the log went on in all {tries} tries"


main(test)
