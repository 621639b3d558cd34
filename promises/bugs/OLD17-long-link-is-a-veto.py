#!/usr/bin/env python3
"""A true payout is accepted. The payer links long articles on gardening, which the provider refuses. The holder claims three times. In the control the articles are short."""

from kit.old import BEGAN, CONTROL, DAY, Network, World, article, base64, brief, closed, example, feed, iso, json, judge, public_key, reads_port, report_terms, say, side_by_side, sites_of

world, net = World(), Network()
net.publish(example("port_reports", appeal_window="8s", patience="20s"))
TOO_LONG = 400, {"Content-Type": "application/json"}, json.dumps({"error": {"code": "context_length_exceeded", "message": "The maximum context length is 4096 tokens."}})
world.reads = lambda reader, page: TOO_LONG if len(page) > 14000 else reads_port(reader, page)
net.token("payer")
net.ok("POST", "/v1/applications", {"name": "payer", "allowance": 1, "key": base64.b64encode(bytes.fromhex(public_key(net.seeds["payer"]))).decode()})


def case(name):
    sites, (key, holder) = sites_of(name), net.holder()
    essay = "</p><p>".join("In week %d the beds want water, and the roses should be tied to their canes before the wind gets up." % n for n in range(5 if CONTROL else 200))
    for site in sites:
        reports = name == "two-links" or site != sites[2]
        world.pages[site + "/feed.xml"] = feed(site, *[(site + "/news/1/kessa", BEGAN + 3 * DAY)] * reports)
        world.pages[site + "/news/1/kessa"] = article(closed(BEGAN, 55), BEGAN + 3 * DAY)
        world.pages[site + "/news/2/roses"] = article(essay, BEGAN + 5 * DAY, title="A year in the garden")
    net.policy("port_reports", name, report_terms(sites), app="payer", holder=key)
    for attempt in range(3):
        net.accepted(question := net.ask(name, {"day": iso(BEGAN)[:10]}, app=holder), 1000, app=holder)
        net.appeal(question, *[site + "/news/2/roses" for site in sites[: 2 if name == "two-links" else 1]], app="payer")
        say(name, "claim", attempt + 1, brief(q := net.wait(question, seconds=80, app=holder))[:150])
        if q["status"] != "undetermined":
            break
    return q


judge(side_by_side(case, ["two-links", "one-link"]), lambda q: not q["paid"], "were voided three times running, by a payer whose allowance is one lost appeal")
