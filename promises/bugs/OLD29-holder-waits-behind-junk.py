#!/usr/bin/env python3
"""A payer holds 2,000 older policies itself, on sites that hang, and asks on each. A real holder then claims. In the control the junk asks nothing."""

import os
from kit.old import BEGAN, CONTROL, DOWN, LATEST, Network, World, article, brief, closed, closure_terms, example, say, sites_of, sleep, slowly, time, verdict

from concurrent.futures import ThreadPoolExecutor

world, net = World(), Network()
net.publish(example("port_closure", appeal_window="1s"))
net.enrol("payer")
JUNK, (own_key, own), (key, holder) = 2000, net.holder(), net.holder()
for n in range(JUNK):
    world.pages.update({site + LATEST: slowly(6, DOWN) for site in sites_of("junk%d" % n)})
for first in range(0, JUNK, 250):
    net.ok(
        "POST",
        "/v1/templates/port_closure/contracts",
        {"contracts": [{"id": "junk%d" % n, "holder": own_key, "params": closure_terms(sites_of("junk%d" % n))} for n in range(first, first + 250)]},
        app="payer",
    )
world.pages.update({site + LATEST: article(closed(BEGAN, 55)) for site in sites_of("real")})
net.policy("port_closure", "warm", closure_terms(sites_of("real")))
net.wait(net.ask("warm"))  # Validators now know of a page that works, and so that their own link does.
net.policy("port_closure", "real", closure_terms(sites_of("real")), app="payer", holder=key)
sleep(6)
with ThreadPoolExecutor(32) as pool:
    codes = list(pool.map(lambda n: net.call("POST", "/v1/contracts/junk%d/questions" % n, {"args": {}}, app=own, node=n % 4, tries=1)[0], range(0 if CONTROL else JUNK)))
say("the junk got", {code: codes.count(code) for code in set(codes)})
asked = time.time()
question = net.ask("real", app=holder)
world.pages.update({site + LATEST: article(closed(BEGAN, 55)) for site in sites_of("other")})
net.policy("port_closure", "other", closure_terms(sites_of("other")))
say("another application's claim was paid", net.wait(net.ask("other"), seconds=60)["paid"], "after %d s" % (time.time() - asked))
q = net.wait(question, seconds=float(os.environ.get("WAIT", 120)), app=holder)
verdict(q["paid"] == 1000, "after %d s the holder's claim is %s" % (time.time() - asked, brief(q)))
