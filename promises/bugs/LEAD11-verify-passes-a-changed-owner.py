#!/usr/bin/env python3
import sys

try:
    from kit.vote import CONTROL, DAY, ENV, HOUR, MIDNIGHT, Network, TALLYHALL, World, article, broken, closed, example, json, say, slowly, subprocess, verdict
except Exception as error:
    print("HARNESS FAILED:", error)
    sys.exit(2)

# Each saved reply has its `owner` changed. In the control another member is changed.
world, net = World(), Network(sets=["appeal_window=20s"])
sites = ["http://%s.example" % x for x in "abc"]
for site in sites:
    world.pages[site + "/port/kessa/latest"] = slowly(2, article(closed(MIDNIGHT - 6 * DAY + 6 * HOUR, 55)))
template = net.ok("POST", "/v1/templates", {"source": example("port_closure")})
net.policy("port_closure", "kessa", {"sites": sites, "place": "kessa", "threshold_hours": 48, "payout": 1000, "cover": 9000})
asked = net.ok("POST", "/v1/contracts/kessa/questions", {"args": {}})


def verify(file):
    done = subprocess.run([TALLYHALL, "verify", "-", "--network", net.status["network"], "--public-key", net.status["public_key"]], input=json.dumps(file), env=ENV, capture_output=True, text=True)
    return done.returncode, " ".join((done.stdout + done.stderr).split())[:200]


passed = []
for name, file, other in ("a template", template, "name"), ("an acknowledged question", asked, "contract"):
    if verify(file)[0]:
        broken("the true file fails: %s" % (verify(file),))
    member = other if CONTROL else "owner"
    code, said = verify({**file, member: "brightwater"})
    say(name, "with", member, "changed from", repr(file.get(member)), "gives exit", code, said)
    passed += [name] * (code == 0)
verdict(not passed, "verify exits 0 for %d of 2 changed files %s" % (len(passed), passed))
