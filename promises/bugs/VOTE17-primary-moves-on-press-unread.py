#!/usr/bin/env python3
"""During the window the primary site's page moves on to a new closure. The press still report the old one. In the control that page just says nothing."""

from kit.vote import CONTROL, DAY, HOUR, MIDNIGHT, Network, World, article, brief, broken, closed, example, sleep, time, verdict

world, net = World(), Network()
sites = ["http://%s.example" % name for name in ("authority", "a", "b")]
for site in sites:
    world.pages[site + "/port/kessa/latest"] = article(closed(MIDNIGHT - 6 * DAY + 6 * HOUR, 55))
net.publish(example("port_closure", primary="params.sites[0]", appeal_window="10s", patience="30s"))
net.policy("port_closure", "kessa", {"sites": sites, "place": "kessa", "threshold_hours": 48, "payout": 1000, "cover": 9000})

question = net.ask("kessa")
if (q := net.wait(question, "accepted")).get("award") != 1000:
    broken("the first answer did not pay: " + brief(q))
sleep(3)
world.pages[sites[0] + "/port/kessa/latest"] = article("There is no notice to shipping today." if CONTROL else closed(time.time(), 0))
appealed = time.time()
net.appeal(question)
q = net.wait(question, seconds=240)
reads = sum(at > appealed and "authority" not in url for at, _, url, _ in world.calls)
verdict(q["paid"] == 1000, "no site was ever down; the appeal read the press %d times, and came to %s" % (reads, brief(q)))
