#!/usr/bin/env python3
"""A sheet hides a withdrawn report, and robots.txt forbids that sheet. In the control it is allowed."""

from kit.old import BEGAN, CONTROL, DOWN, GONE, LATEST, Network, World, article, closed, closure_terms, example, judge, side_by_side, sites_of, was_paid

world, net = World(), Network()
net.publish(example("port_closure", appeal_window="1s", patience="15s"))
TEXT = {"Content-Type": "text/plain"}
ROBOTS = {
    "forbidden": (200, TEXT, "User-agent: *\nDisallow: /assets/\n"),
    "shared-host-forbids": (200, TEXT, "User-agent: *\nDisallow: /\n"),
    "note-robots-503": DOWN,
    "note-robots-403": (403, {}, "no"),
    "note-sheet-404": GONE,
}


def case(name):
    for site in sites_of(name):
        host = site if name == "forbidden" else "http://cdn-%s.example" % name
        status, headers, page = article('<span class="c7">%s</span>' % closed(BEGAN, 55))
        world.pages[site + LATEST] = status, headers, page.replace("</head>", '<link rel="stylesheet" href="%s/assets/site.css"></head>' % host)
        world.pages[host + "/assets/site.css"] = GONE if name == "note-sheet-404" else (200, {"Content-Type": "text/css"}, ".c7{display:none}")
        if not CONTROL:
            world.pages[host + "/robots.txt"] = ROBOTS[name]
    net.policy("port_closure", name, closure_terms(sites_of(name)))
    return net.wait(net.ask(name))


judge(side_by_side(case, ROBOTS), was_paid, "paid on words that a sheet hides")
