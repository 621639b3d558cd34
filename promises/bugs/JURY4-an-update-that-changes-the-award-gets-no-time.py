# mypy: disable-error-code="var-annotated"
"""A story is corrected to 55 hours, and two validators of four get the old copy for 8 s more. In the control the old figure pays too."""

import datetime
import time

from kit.hearings import CONTROL, DAY, HOUR, MIDNIGHT, SITES, Network, World, article, broken, closed, example, port_params, reads_port, show, sleep, verdict

OLD, LAG = 50 if CONTROL else 40, 8
world, net = World(), Network(4)
world.reads = lambda reader, page: sleep(1) or reads_port(reader, page)
net.enrol("claimant")
net.publish(example("port_closure", appeal_window="8s"))
began, corrected = MIDNIGHT - 10 * DAY + 6 * HOUR, {}
for name in "first", "appealed":
    net.policy("port_closure", name, port_params(48), askers=["claimant"], appellants=["claimant"])
    for site in SITES:
        world.pages["%s/port/kessa/%s" % (site, name)] = lambda reader, name=name: article(closed(began, 55 if name in corrected and time.time() > corrected[name] + LAG * (reader < 2) else OLD))

appealed = net.ask("appealed", {"incident": "appealed"}, app="claimant")
if net.wait(appealed, "accepted", 60)["status"] != "accepted":
    broken("the first answer was not accepted")
corrected["appealed"] = time.time()
net.appeal(appealed, app="claimant")
corrected["first"] = time.time()
first = net.ask("first", {"incident": "first"}, app="claimant")

lost = []
for name, question in ("a new claim", first), ("the claimant's appeal", appealed):
    if net.wait(question, "final", 90)["status"] not in ("final", "undetermined"):
        broken("a claim has not ended")
    if show(net, name + ":", question)["paid"] != 5000:
        record = net.record(question)
        began_at = (record.get("appeals") or [{"filed": record["asked"]}])[0]["filed"]
        lost.append("%s after %.1f s" % (name, (datetime.datetime.fromisoformat(record["ended"]["time"]) - datetime.datetime.fromisoformat(began_at["time"])).total_seconds()))
verdict(not lost, "these ended undetermined, though the update reached every seat in %d s: %s" % (LAG, ", ".join(lost)) if lost else "both claims are paid")
