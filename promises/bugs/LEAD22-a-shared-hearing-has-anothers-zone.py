#!/usr/bin/env python3
import sys

try:
    from kit.vote import CONTROL, DAY, HOUR, MIDNIGHT, Network, T0, World, article, brief, closed, example, iso, re, say, sleep, time, verdict
except Exception as error:
    print("HARNESS FAILED:", error)
    sys.exit(2)

# Another application's policy was renewed into a new zone, and then moved. It asks first. In the control it has always had that zone.
world, net = World(), Network(sets=["appeal_window=1s"])
sites, day, EAST, WEST = ["http://%s.example" % x for x in "abc"], MIDNIGHT - 6 * DAY, "Pacific/Kiritimati", "Pacific/Pago_Pago"
world.pages.update({site + "/port/kessa/latest": article(closed(iso(day)[:10], 55)) for site in sites})
plain = example("port_closure", max_age="1m").replace("\nparams:\n", "\nparams:\n  zone: zone\n")
zoned, count = re.subn(r"(?m)^incident:.*\n(  .*\n)*", "incident: {began: began, within: 72h, zone: zone}\n", plain)
assert count == 1
terms = lambda zone: {"sites": sites, "place": "kessa", "threshold_hours": 48, "payout": 1000, "cover": 9000, "zone": zone}
net.publish(zoned)
edge = iso(day + 11 * HOUR)  # when that day began in Pago Pago
net.policy("port_closure", "ended", terms(WEST), cover={"from": iso(day - 99 * DAY), "until": edge})
net.policy("port_closure", "begun", terms(WEST), cover={"from": edge})

net.enrol("other")
net.publish(plain.replace("name: port_closure", "name: plain"), app="other")
net.policy("plain", "moved", terms(WEST if CONTROL else EAST), app="other", cover={"from": iso(day - 99 * DAY), "until": iso(time.time() + 4)})
net.ok("POST", "/v1/contracts/moved/renewals", {"until": iso(T0 + 99 * DAY), "params": {"zone": WEST}}, app="other")
sleep(5)
status, raw = net.call("POST", "/v1/contracts/moved/moves", {"template": "port_closure"}, app="other")
if status == 422:
    verdict(True, "the move is refused: " + raw.decode().strip())
say("the other's claim:", brief(net.wait(net.ask("moved", app="other"), app="other")))
ended, begun = [net.wait(id) for id in [net.ask("ended"), net.ask("begun")]]
say(brief(ended)), say(brief(begun))
verdict((ended["paid"], begun["paid"]) == (0, 1000), "the policy that ended before that day was paid %d, and the one that covers it %d" % (ended["paid"], begun["paid"]))
