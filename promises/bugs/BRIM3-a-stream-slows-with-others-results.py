"""An insurer reads its own acceptances twice: once on a network that it has to itself, and once beside a neighbour with ten results a second."""

import json
import os
import urllib.request

from kit.loads import Rig, direct, now, sleep, verdict

CLAIMS, RATE = int(os.environ.get("CLAIMS", 150000)), 4000


def play(bin_dir, control):
    with Rig(bin_dir, every=10) as r:  # The insurer has the default window of two hours.
        r.app("insurer", 1000, 10, flags=["-types", "question.final"])
        r.app("neighbour", 10, 10, "appeal_window: 1s")

        def cost(neighbour, after):
            """Returns the processor time that an event costs the node, and the events read in a second."""
            had = r.count("insurer", "acked")
            r.tell("neighbour", rate=neighbour, rows=1, reads=0)
            r.tell("insurer", rate=RATE, rows=200, retry=0, reads=0)
            assert r.until(lambda: r.count("insurer", "acked") >= had + CLAIMS, 100), "the machine was too slow to take the claims"
            r.tell("neighbour", rate=0)
            r.tell("insurer", rate=0)
            sleep(6)
            cpu, began, read = r.meter(1)["process_cpu_seconds_total"], now(), 0
            request = urllib.request.Request(f"http://{r.at(1, 'api')}/v1/events?types=question.accepted&after={after}", headers={"Authorization": "Bearer " + r.token("insurer")})
            with direct.open(request, timeout=30) as stream:
                for line in stream:
                    read += line.startswith(b"data: ")
                    if read == CLAIMS // 3 or now() > began + 60:
                        break
            assert read, "the stream gave nothing"
            return (r.meter(1)["process_cpu_seconds_total"] - cpu) / read * 1e6, read / (now() - began)

        alone = cost(0, "0")
        place = json.loads(r.call(1, "/v1/events/page?after=now", app="insurer")[1])["next"]
        beside = cost(0 if control else 10, place)
        return beside[0] > 2.5 * alone[0], (
            f"Alone, an event cost the node {alone[0]:.0f} µs, and {alone[1]:.0f} came a second. "
            f"{'Alone again' if control else 'Beside the neighbour'}, it cost {beside[0]:.0f} µs, and {beside[1]:.0f} came a second."
        )


verdict(play)
