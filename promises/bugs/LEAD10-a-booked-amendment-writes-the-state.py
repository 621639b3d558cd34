#!/usr/bin/env python3
import sys

try:
    from kit.vote import CONTROL, DAY, HOUR, MIDNIGHT, Network, T0, World, article, brief, broken, closed, example, iso, verdict
except Exception as error:
    print("HARNESS FAILED:", error)
    sys.exit(2)

# The state sums a fee for each paid claim. A higher fee is booked for next month. A claim is paid today. In the control nothing is booked.
world, net = World(), Network(sets=["appeal_window=1s"])
sites = ["http://%s.example" % x for x in "abc"]
for site in sites:
    world.pages[site + "/port/kessa/latest"] = article(closed(MIDNIGHT - 6 * DAY + 6 * HOUR, 55))
net.publish(
    example("port_closure")
    .replace("\nparams:\n", "\nparams:\n  fee: int\n")
    .replace("\nstate:\n", "\nstate:\n  fees: {type: int, initial: 0}\n")
    .replace("\n  state:\n", '\n  state:\n    fees: "paid > 0 ? state.fees + params.fee : state.fees"\n')
)
net.policy("port_closure", "kessa", {"sites": sites, "place": "kessa", "threshold_hours": 48, "payout": 1000, "cover": 9000, "fee": 50})
if not CONTROL:
    status, raw = net.call("POST", "/v1/contracts/kessa/amendments", {"from": iso(T0 + 30 * DAY), "params": {"fee": 700}})
    if status in (409, 422):
        verdict(True, "the amendment is refused: " + raw.decode().strip())
q = net.wait(net.ask("kessa"))
if q["paid"] != 1000:
    broken(brief(q))
net.ok("POST", "/v1/contracts/kessa/cancellations", {"from": iso(T0 + 20 * DAY)})  # Now the amendment will never be in force.
p = net.ok("GET", "/v1/contracts/kessa")
verdict(p["state"]["fees"] == 50, "one claim was paid under version %s, whose fee is %s, and the state is %s" % (q["policy_version"], p["params"]["fee"], p["state"]))
