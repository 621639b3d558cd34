"""The validators revoke the key of an administrator that owns a policy. A broker then claims on a report that is corrected within the window.

In the control they suspend the administrator instead.
"""

import json
import time

from kit.hearings import CONTROL, DAY, MIDNIGHT, T0, Network, Story, World, article, broken, closed, example, port_params, public_key, say, sleep, verdict

world, net = World(), Network(4)
net.enrol("broker")
net.publish(example("port_closure", appeal_window="25s"))
began = MIDNIGHT - 10 * DAY
gale = Story(world, "gale", [article(closed(began, 53))] * 3)
for name in "before", "after":
    net.policy("port_closure", name, port_params(48), askers=["broker"])
net.app = "broker"
claims = [net.ask("before", {"incident": "gale"})]
net.wait(claims[0], "accepted", 40)
net.token("second")
if CONTROL:
    net.order("suspend", "admin")
else:
    net.grow([], "--drop-admin", "admin", "--admin", "second=" + public_key(net.seeds["second"]))
    while net.call("GET", "/v1/contracts/before", app="admin")[0] == 200 and time.time() < T0 + 60:
        sleep(0.2)
status, raw = net.call("POST", "/v1/contracts/after/questions", {"args": {"incident": "gale"}})
say("a new claim gets", status)
if status == 202:
    claims.append(json.loads(raw)["id"])
if any(net.wait(q, "accepted", 40)["status"] != "accepted" for q in claims):
    broken("a claim is not in its window")
gale.said = [article(closed(began, 31))] * 3
appeals = [net.call("POST", "/v1/questions/%s/appeals" % q, {}, app="admin") for q in claims]
say("the payer's appeals get", [(status, json.loads(raw).get("detail")) for status, raw in appeals])
ends = [net.wait(q, "final", 60) for q in claims]
paid = [q.get("paid") or 0 for q in ends]
verdict(not any(paid), "the payer's appeals got %s, and the claims are %s, and paid %s" % ([status for status, _ in appeals], [q["status"] for q in ends], paid))
