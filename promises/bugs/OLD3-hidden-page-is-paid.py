#!/usr/bin/env python3
"""Three sites show no report to a reader, and have no script. In the control each also shows one line of text."""

from kit.old import BEGAN, CONTROL, LATEST, Network, World, article, closed, closure_terms, example, judge, re, reads_port, side_by_side, sites_of, was_paid

world, net = World(), Network()
net.publish(example("port_closure", appeal_window="1s", patience="15s"))
REPORT = re.search("<article>.*</article>", article(closed(BEGAN, 55))[2])[0]
PAGES = {
    "body-hidden": ("body{display:none}", REPORT),
    "article-hidden": (".withdrawn{display:none}", '<div class="withdrawn">%s</div>' % REPORT),
    "notice-is-a-picture": (".withdrawn{display:none}", '<img src="/notice.png" alt="This report was false and has been withdrawn."><div class="withdrawn">%s</div>' % REPORT),
    "notice-is-in-the-style": ('.withdrawn{display:none} body::before{content:"This report was false and has been withdrawn."}', '<div class="withdrawn">%s</div>' % REPORT),
}


def case(name):
    style, body = PAGES["article-hidden" if CONTROL and name == "body-hidden" else name]
    for site in sites_of(name):
        world.pages[site + LATEST] = (
            200,
            {"Content-Type": "text/html"},
            "<!doctype html><html><head><title>News</title><style>%s</style></head><body>%s%s</body></html>"
            % (style, body, "<p>The shipping desk is staffed all week, and welcomes your letters.</p>" * CONTROL),
        )
    net.policy("port_closure", name, closure_terms(sites_of(name)))
    return net.wait(net.ask(name))


world.reads = lambda reader, page: {"answer": "disputed", "quote": "This report was false"} if "This report was false" in page else reads_port(reader, page)
judge(side_by_side(case, PAGES), was_paid, "paid on words that no reader can see")
