#!/usr/bin/env python3
"""A suspended application revokes one of its spare keys every two seconds. The operators try the guide twice. In the control its requests stop before the checkpoint."""

import os
from kit.ops import each, main, public_key, say, threading, time


def test(net, control):
    net.found(4, net.old)
    net.enrol()
    keys = [public_key(os.urandom(32).hex()) for _ in range(130)]
    each(lambda key: net.call("/v1/keys", {"public_key": key, "scopes": ["read"]}), keys)
    net.order("suspend", "admin", "acme")
    door = threading.Event()
    door.set()

    def revoke():
        for key in keys:
            door.wait()
            net.send("/v1/keys/" + key, method="DELETE", v=0, timeout=3)
            time.sleep(2)

    threading.Thread(target=revoke, daemon=True).start()
    time.sleep(3)
    if control:
        door.clear()
    for attempt in range(2):
        net.checkpoint()
        time.sleep(4)  # Four operators do not stop in the same instant.
        net.stop(*range(4))
        done = net.convert(range(4), f"upgrade{attempt}", timeout=40)
        say("attempt", attempt + 1, [code for code, _ in done], done[0][1][-260:].replace(str(net.dir), ""))
        if all(code == 0 for code, _ in done):
            return False, "the upgrade went through"
        assert any("did not stop quietly" in out for _, out in done), done
        net.start(*range(4))
    return True, "one suspended application had both attempts at the upgrade refused"


main(test)
