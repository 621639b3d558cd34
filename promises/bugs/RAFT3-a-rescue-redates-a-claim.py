# mypy: disable-error-code="var-annotated"
"""Claims stream in while the first checkpoint is taken. The nodes are stopped and rescued. In the control the claims begin after it."""

import threading
import time

from kit.recoveries import each, main, until
from kit.rescue import gauge, recover, river


def test(net, control):
    net.found(4)
    began, acked, over = time.time(), {}, []
    net.enrol()
    net.publish(gauge("slow", "pays: every_time\nappeal_window: 2h"))
    net.insure("p", "slow", river(net, "p", 2))
    saved = lambda: all((net.home(v) / "data/store/checkpoint.s2").exists() for v in range(4))

    def claim(n):
        time.sleep(n * 0.07)
        while not over:
            q = net.ask("p", wait=None)
            acked[q["id"]] = q["asked_at"]

    until(saved if control else lambda: time.time() > began + 50)
    threads = [threading.Thread(target=claim, args=(n,), daemon=True) for n in range(12)]
    for t in threads:
        t.start()
    until(saved)
    time.sleep(1)
    over.append(1)
    for t in threads:
        t.join()
    time.sleep(1)
    net.stop(0, 1, 2, 3)
    done = recover(net)
    assert all(code == 0 for code, _ in done), done
    net.start(0, 1, 2, 3)
    now = dict(each(lambda id: (id, net.call(f"/v1/questions/{id}")["asked_at"]), acked))
    moved = [(acked[id], now[id]) for id in acked if acked[id] != now[id]]
    return bool(moved), f"{len(moved)} of {len(acked)} acknowledged claims have another asked_at after the rescue: {moved[:2]}"


main(test)
