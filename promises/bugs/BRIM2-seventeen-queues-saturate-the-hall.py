"""The same backlog is worked off twice: once spread over 12 applications, and once over 24. What does a claim cost the hall?"""

import os

from kit.loads import Rig, each, sleep, verdict

CLAIMS, RATE = int(os.environ.get("CLAIMS", 90000)), 4000


def play(bin_dir, control):
    with Rig(bin_dir, sets=["appeal_window=1s"], every=10) as r:
        apps = [f"app{i}x" for i in range(24)]
        each(lambda app: r.app(app, 200, 200, flags=["-types", "question.final,question.undetermined"]), apps)
        total = lambda name: sum(r.count(app, name) for app in apps)

        def cost(some):
            """Claims pile up while the models are down. Then the models are back, and no more claims come."""
            enough = total("acked") + CLAIMS
            for app in some:
                r.tell(app, rate=RATE / len(some), rows=50, retry=0, reads=0, incident=f"i{enough}")
            sleep(7)  # The network takes a backlog only once it knows its own pace.
            r.tell("world", model=500)
            assert r.until(lambda: total("acked") >= enough, 70), "the machine was too slow to take the claims"
            for app in some:
                r.tell(app, rate=0)
            sleep(2)
            r.tell("world", model=0)
            before = r.meters()
            assert r.until(lambda: not total("open"), 150), "the backlog did not end"
            after = r.meters()
            grown = lambda name: sum(after[v][name] - before[v][name] for v in r.all)
            return grown("block_apply_seconds_sum") / grown("final_total") * 1e6

        few, many = cost(apps[:12]), cost(apps[12:] if control else apps)
        r.report()
        return many > 1.5 * few, f"A claim of the backlog took {few:.0f} µs of the hall's time among 12 applications, and {many:.0f} µs among {12 if control else 24}."


verdict(play)
