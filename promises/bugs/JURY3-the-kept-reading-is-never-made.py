"""One validator of four is down. Another gets an old copy of a corrected story in an appeal's first two readings, and never again."""

import time

from kit.hearings import CONTROL, DAY, HOUR, MIDNIGHT, SITES, Network, World, article, broken, closed, example, port_params, say, show, sleep, verdict

PATIENCE = 100
world, net = World(), Network(4)
net.publish(example("port_closure", appeal_window="8s", patience="%ds" % PATIENCE))
net.policy("port_closure", "policy", port_params(48))
began, old_until = MIDNIGHT - 10 * DAY + 6 * HOUR, {0: float("inf"), 1: float("inf"), 2: float("inf")}
for site in SITES:
    world.pages[site + "/port/kessa/latest"] = lambda reader: article(closed(began, 53 if time.time() < old_until.get(reader, 0) else 60))
net.lose(3)
claim = net.ask("policy")
if net.wait(claim, "accepted", 60).get("award") != 5000:
    broken("the claim was not accepted")

# Both figures pay. Validator 2 keeps the old copy through two readings, or through one in the control.
old_until[0] = old_until[1] = 0
net.appeal(claim)
appealed, stale_readings = time.time(), 1 if CONTROL else 2
while sum(r.get("appeal") == 1 and r["reveals"] == 3 for r in net.record(claim)["rounds"]) < stale_readings:
    if time.time() > appealed + 60:
        broken("the appeal did not have its readings")
    sleep(0.3)
old_until[2], settled = 0, time.time()
say("every validator now gets the same pages")

q = net.wait(claim, "final", PATIENCE + 90)
show(net, "the claim:", claim)
if q["status"] not in ("final", "undetermined"):
    broken("the claim has not ended")
fetches = sum(at > settled for at, _, _ in world.fetched)
verdict(q["paid"] == 5000, "it ended %s and was paid %d, %d s after the pages had settled; they were fetched %d times meanwhile" % (q["status"], q["paid"], time.time() - settled, fetches))
