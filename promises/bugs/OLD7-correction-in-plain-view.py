#!/usr/bin/env python3
"""Three papers have corrected 55 hours to 31 before the claim. In the control the column has the port in its title, and the older page states its change."""

from kit.old import BEGAN, CONTROL, DAY, Network, World, article, closed, example, feed, iso, judge, report_terms, say, side_by_side, sites_of, was_paid

world, net = World(), Network()
net.publish(example("port_reports", appeal_window="8s", patience="30s"))
CORRECTION = "Correction: all of our reports on this were wrong. " + closed(BEGAN, 31)


def case(name):
    sites = sites_of(name)
    for site in sites:
        report, other = site + "/news/1/kessa", site + "/news/2/corrections-and-clarifications" if name == "column" else site + "/news/2/kessa"
        world.pages[report] = article(closed(BEGAN, 55), BEGAN + 4 * DAY)
        if name == "column":
            at, title = BEGAN + 5 * DAY, "Corrections and clarifications" + ": Kessa" * CONTROL
            world.pages[other] = article(CORRECTION, at, title=title)
        else:
            at, title = BEGAN + 3 * DAY, "News of the port of Kessa"
            status, headers, page = article(CORRECTION, at)
            world.pages[other] = status, headers, page.replace("</head>", '<meta property="article:modified_time" content="%s">' % iso(BEGAN + 5 * DAY) * CONTROL + "</head>")
        world.pages[site + "/feed.xml"] = feed(site, (other, at, title), (report, BEGAN + 4 * DAY))
    net.policy("port_reports", name, report_terms(sites))
    question = net.ask(name, {"day": iso(BEGAN)[:10]})
    if net.wait(question, "accepted").get("award"):
        net.appeal(question, *[site + "/news/2/kessa" for site in sites if name == "older-page-linked"])
    return net.wait(question)


results = side_by_side(case, ["column", "older-page", "older-page-linked"])
say("models were shown a correction", sum("Correction:" in call[3] for call in world.calls), "times")
judge(results, was_paid, "paid over a correction, through an appeal")
