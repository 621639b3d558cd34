#!/usr/bin/env python3
"""A policy with order: submission is moved to a template without it, while a claim is open. In the control both templates have it."""

from kit.vote import CONTROL, DAY, DOWN, HOUR, MIDNIGHT, Network, World, article, brief, broken, closed, example, time, verdict

world, net = World(), Network()
began = MIDNIGHT - 6 * DAY + 6 * HOUR
sites = ["http://%s.example" % name for name in "abc"]
for site in sites:
    world.pages[site + "/port/kessa/gale"] = lambda reader: DOWN if time.time() < back else article(closed(began, 55))
    world.pages[site + "/port/kessa/strike"] = article(closed(began - 20 * DAY, 60))
net.publish(example("port_closure", order="submission"))
net.publish(example("port_closure", version=2, order="submission" if CONTROL else "acceptance"))
net.policy("port_closure", "kessa", {"sites": sites, "place": "kessa", "threshold_hours": 48, "payout": 1000, "cover": 9000})

back = time.time() + 12
net.ask("kessa", {"incident": "gale"})
status, said = net.call("POST", "/v1/contracts/kessa/moves", {"template": "port_closure@2"})
if status in (409, 422) and not CONTROL:
    verdict(True, "the move is refused: " + said.decode().strip())
if not 200 <= status < 300:
    broken(said.decode())
q = net.wait(net.ask("kessa", {"incident": "strike"}))
if q["paid"] != 1000:
    broken("the second claim was not paid: " + brief(q))
code, words = net.verify(q["id"])
verdict(code == 0, "verify exits %d on the untouched export of a paid claim: %s" % (code, words[:160]))
