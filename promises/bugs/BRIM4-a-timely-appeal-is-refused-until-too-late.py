"""Appeals are sent 0.8 s before their deadlines, and again until a node answers. Meanwhile every node falls behind the log."""

import json
import os

from kit.loads import Rig, now, sleep, verdict
from wire import unix

CLAIMS, RATE, EARLY = int(os.environ.get("CLAIMS", 250000)), int(os.environ.get("RATE", 5000)), 0.8


def play(bin_dir, control):
    with Rig(bin_dir, sets=["appeal_window=5s"], env={"GOGC": "60"}, every=10) as r:
        r.app("busy", 1, 1, flags=["-types", "question.final,question.undetermined"])
        r.enrol("other")
        r.book("other", "other", 400, 10, "appeal_window: 10s")

        def accepted(app, policy, incident, v=0):
            q = r.post(app, f"/v1/contracts/{app}-{policy}/questions", {"args": {"incident": incident}}, v, headers={"Idempotency-Key": f"first{policy}"})
            return json.loads(r.call(v, f"/v1/questions/{q['id']}?wait=accepted", app=app)[1])

        first = accepted("busy", 0, "first")["id"]
        if not control:  # BRIM1 is only the means of putting every node behind.
            r.tell("world", **{"web-first": 503})
            sleep(0.2)
            r.post("busy", f"/v1/questions/{first}/appeals", {}, headers={"Idempotency-Key": "first"})
        r.tell("busy", rate=RATE, rows=500, retry=0, reads=0)
        assert r.until(lambda: r.count("busy", "acked") >= CLAIMS, 170), "the machine was too slow to take the claims"
        r.tell("busy", rate=0)
        timely = []

        def claim_and_appeal(i):
            q = accepted("other", i, "latest", i % 4)
            if q.get("status") != "accepted":
                return
            deadline = unix(q["windows"]["payer"]["appealable_until"])
            sleep(max(0, deadline - EARLY - now()))
            for tries in range(1000):
                code, _ = r.call((i + tries) % 4, f"/v1/questions/{q['id']}/appeals", {}, "other", timeout=1, headers={"Idempotency-Key": "appeal"})
                if tries == 0:
                    in_time = now() < deadline - 0.5  # A node had it, and replied, five blocks before the deadline.
                if code not in (0, 503):
                    break
                sleep(0.1)
            if in_time or code == 202:
                timely.append(code)

        clients = []
        for i in range(400):
            if i == 150 or control and i == 0:
                r.tell("world", **{"web-first": 0})
            if i >= 200 and not r.count("busy", "open") and not control:
                break
            clients.append(r.aside(claim_and_appeal, i))
            sleep(0.1 if not control else 0.03)
        for client in clients:
            client.join()
        assert timely, "no appeal was sent in time"
        return 409 in timely, f"{timely.count(202)} appeals were taken. {timely.count(409)} reached a node over half a second before their deadlines, got 503 from every node, and then got 409."


verdict(play)
