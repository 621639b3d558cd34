#!/usr/bin/env python3
"""The payer wins an appeal by linking three corrections. The claim is then made again, by the holder or by a watch. No article changes. In the control the feeds show the corrections by name."""

from kit.old import BEGAN, CONTROL, DAY, HOUR, Network, T0, World, article, brief, broken, closed, example, feed, iso, judge, report_terms, say, side_by_side, sites_of, sleep, time, was_paid

world, net = World(), Network()
net.publish(example("port_reports", appeal_window="8s", patience="30s"))


def case(name):
    sites, (key, holder), day = sites_of(name), net.holder(), {"day": iso(BEGAN)[:10]}
    for site in sites:
        world.pages[site + "/news/1/kessa"] = article(closed(BEGAN, 55), BEGAN + 3 * DAY)
        world.pages[site + "/feed.xml"] = feed(site, (site + "/news/1/kessa", BEGAN + 3 * DAY))
    net.policy("port_reports", name, report_terms(sites), holder=key)

    def claims():
        return net.ok("GET", "/v1/contracts/%s/questions" % name)["questions"]

    if name == "watch":
        net.ok("POST", "/v1/contracts/watch/watch", {"every": "5s"})
        while not claims():
            sleep(0.3)
    first = claims()[0]["id"] if name == "watch" else net.ask(name, day, app=holder)
    net.accepted(first, 1000)
    links = [site + "/news/2/for-the-record" for site in sites]
    for site, link in zip(sites, links):
        world.pages[link] = article("Correction: our report was wrong. " + closed(BEGAN, 31), BEGAN + 5 * DAY)
        world.pages[site + "/feed.xml"] = feed(site, (link, BEGAN + 5 * DAY, "For the record" + ": Kessa" * (CONTROL or name == "rolled")), (site + "/news/1/kessa", BEGAN + 3 * DAY))
    net.appeal(first, *links)
    if (q := net.wait(first))["paid"] or q["status"] != "final":
        broken("the appeal was not won: " + brief(q))
    say(name, "after the appeal:", brief(q))
    if name == "rolled":  # The corrections had good titles. The holder waits until all has left the feeds, and links the old reports.
        for site in [] if CONTROL else sites:
            world.pages[site + "/feed.xml"] = feed(site, *[(site + "/news/%d/apples-are-dear" % n, T0 - n * HOUR, "Apples are dear") for n in range(3, 23)], old=False)
        return net.wait(net.ask(name, day, app=holder, links=[site + "/news/1/kessa" for site in sites]))
    if name == "holder":
        return net.wait(net.ask(name, day, app=holder))
    until = time.time() + 60
    while time.time() < until and not any(map(was_paid, claims())):
        sleep(1)
    return max(claims(), key=was_paid)


judge(side_by_side(case, ["holder", "watch", "rolled"]), was_paid, "paid what a final appeal had overturned, on unchanged articles")
