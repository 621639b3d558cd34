#!/usr/bin/env python3
"""A report of 55 hours is corrected to 31. The pages give 404 for 50 s as the payer appeals. The patience is an hour. In the control they give 503."""

from kit.old import BEGAN, CONTROL, DAY, DOWN, GONE, LATEST, Network, World, article, closed, closure_terms, example, feed, iso, judge, report_terms, side_by_side, sites_of, sleep, time, was_paid

world, net = World(), Network()
for template in "port_closure", "port_reports":
    net.publish(example(template, appeal_window="8s"))


def case(name):
    sites, links = sites_of(name), []
    if name == "link":
        for site in sites:
            world.pages[site + "/feed.xml"] = feed(site, (site + "/news/1/kessa", BEGAN + 3 * DAY))
            world.pages[site + "/news/1/kessa"] = article(closed(BEGAN, 55), BEGAN + 3 * DAY)
        net.policy("port_reports", name, report_terms(sites))
        question, links = net.ask(name, {"day": iso(BEGAN)[:10]}), [site + "/news/2/kessa" for site in sites]
    else:
        for site in sites:
            world.pages[site + LATEST] = article(closed(BEGAN, 55))
        net.policy("port_closure", name, closure_terms(sites))
        question = net.ask(name)
    net.accepted(question, 1000)
    sleep(1)
    back = time.time() + 50
    for url in links or [site + LATEST for site in sites]:
        world.pages[url] = lambda reader: article(closed(BEGAN, 31), BEGAN + 5 * DAY) if time.time() > back else DOWN if CONTROL else GONE
    net.appeal(question, *links)
    return net.wait(question, seconds=180)


judge(side_by_side(case, ["link", "all-pages"]), was_paid, "paid over a correction that was away for 50 s")
