"""Under max_appeals=8, a holder and its broker cite 136 links to harmless articles. The payer then appeals with links to two corrections.

In the control, the same appeals are filed, but they repeat the same eight links.
"""

import itertools

from kit.hearings import CONTROL, DAY, HOUR, MIDNIGHT, SITES, Network, World, article, broken, closed, example, feed, iso, say, show, verdict

world, net = World(), Network(4, sets=["max_appeals=8"])
net.enrol("broker")
net.publish(example("port_reports", appeal_window="60s"))
began, numbers = MIDNIGHT - 5 * DAY + 6 * HOUR, itertools.count(100)
for site in SITES:
    world.pages[site + "/feed.xml"] = feed(site, (site + "/news/1/kessa", began + 3 * DAY))
    world.pages[site + "/news/1/kessa"] = article(closed(began, 55), published=began + 3 * DAY)
net.policy("port_reports", "policy", {"feeds": [s + "/feed.xml" for s in SITES], "articles": ["/news/*/*"], "port": "Kessa", "payout": 5000}, holder=net.holder(), appellants=["broker"])


def harmless():
    links = ["%s/news/%d/kessa-fish-market" % (SITES[n % 3], 100 + n % 8 if CONTROL else n) for n in (range(8) if CONTROL else itertools.islice(numbers, 8))]
    for link in links:
        world.pages[link] = article("The fish market of Kessa has a new roof.", published=began + DAY, title="The fish market of Kessa")
    return links


claim = net.ask("policy", {"day": iso(began)[:10]}, app="holder", links=harmless())
if net.wait(claim, "accepted", 40).get("award") != 5000:
    broken("the claim was not accepted")
for app in ["holder", "broker"] * 8:
    status, raw = net.call("POST", "/v1/questions/%s/appeals" % claim, {"links": harmless()}, app=app)
    if status not in (202, 409, 422):  # A refusal of too many links is sound.
        broken(raw.decode())
    net.wait(claim, "heard", 40)

corrections = [site + "/news/2/kessa" for site in SITES[:2]]  # The feeds do not list them.
for link in corrections:
    world.pages[link] = article("Correction: " + closed(began, 31), published=began + 4 * DAY)
net.appeal(claim, *corrections)
q = net.wait(claim, "final", 150)
show(net, "the claim", claim)
fetches = sum(path in corrections for _, _, path in world.fetched)
say("links that the record calls ignored:", (net.record(claim).get("summary") or {}).get("ignored_links"))
if q["status"] not in ("final", "undetermined"):
    broken("the claim has not ended")
verdict(q["paid"] == 0, "the payer's appeal got 202, its corrections were fetched %d times, and the claim is %s and paid %d, with the note %r" % (fetches, q["status"], q["paid"], q.get("note")))
