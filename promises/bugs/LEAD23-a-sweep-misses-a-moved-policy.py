#!/usr/bin/env python3
import sys

try:
    from kit.vote import CONTROL, DAY, HOUR, MIDNIGHT, Network, T0, World, article, broken, closed, example, iso, re, sleep, verdict
except Exception as error:
    print("HARNESS FAILED:", error)
    sys.exit(2)

# A policy's booked renewal has another berth. It is moved to a version that asks about the berth. In the control the renewal has the same berth.
world, net = World(), Network(sets=["appeal_window=1s"])
sites = ["http://%s.example" % x for x in "abc"]
world.pages.update({site + "/port/kessa/latest": article(closed(MIDNIGHT - 6 * DAY + HOUR, 55)) for site in sites})
plain = example("port_closure").replace("\nparams:\n", "\nparams:\n  berth: slug\n")
second, count = re.subn(r"(?m)^(prompt: [|>]-?\n)", r"\1  It is about berth {{ params.berth }}.\n", plain.replace("name: port_closure", "name: by_berth"))
assert count == 1
net.publish(plain), net.publish(second)
terms = {"sites": sites, "place": "kessa", "threshold_hours": 48, "payout": 1000, "cover": 9000, "berth": "north"}
net.policy("by_berth", "twin", terms)
net.policy("port_closure", "moved", terms, cover={"from": iso(T0 - 99 * DAY), "until": iso(T0 + 30 * DAY)})
net.ok("POST", "/v1/contracts/moved/renewals", {"until": iso(T0 + 395 * DAY), "params": {"berth": "north" if CONTROL else "south"}})
status, raw = net.call("POST", "/v1/contracts/moved/moves", {"template": "by_berth"})
if status == 422:
    verdict(True, "the move is refused: " + raw.decode().strip())
net.ok("POST", "/v1/contracts/twin/sweeps", {"args": {}})
sleep(10)
swept = [len(net.ok("GET", "/v1/contracts/%s/questions" % id)["questions"] or []) for id in ("twin", "moved")]
if swept[0] != 1:
    broken("the sweep did not run")
berth, hand = net.ok("GET", "/v1/contracts/moved")["params"]["berth"], net.wait(net.ask("moved"))
verdict(swept[1] == 1, "the moved policy's berth is %r, as its twin's is; a sweep asked %d questions on it, and a claim by hand was then paid %d" % (berth, swept[1], hand["paid"]))
