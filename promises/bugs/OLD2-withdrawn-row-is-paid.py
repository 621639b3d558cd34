#!/usr/bin/env python3
"""A payout on data is accepted. The agency then says, in that very row, that it does not count. The payer appeals. In the control the figure itself is corrected."""

from kit.old import CONTROL, DAY, HOUR, Network, T0, World, brief, example, judge, quake_terms, re, say, shock, shocks, side_by_side, sleep, was_paid

world, net = World(), Network()
net.publish(example("earthquake_cover", appeal_window="10s", patience="30s"))
recipe = next(b for b in re.findall(r"```yaml\n(.*?)```", open("docs/RECIPES.md").read(), re.S) if b.startswith("name: drought_cover"))
net.publish(recipe + "appeal_window: 10s\npatience: 30s\n")
began, far = T0 - HOUR, shock("far", 4, T0 - 6 * DAY, lon=10)
ROWS = {
    "deleted": shock("main", 7.1, began, status="deleted"),
    "explosion": shock("main", 7.1, began, type="explosion"),
    "relocated": shock("main", 7.1, began, lon=141.2),
    "relocated-and-lowered": shock("main", 5.0, began, lon=141.2),
}


def rain(second):
    return 200, {"Content-Type": "text/csv"}, "date,precipitation,quality\n2025-06-01,5,\n2025-06-02,%s\n2025-06-03,5,\n" % second


def case(name):
    url = "http://%s.example/data" % name
    if name in ROWS:
        terms = "earthquake_cover", quake_terms(url)
        before, after = shocks(shock("main", 7.1, began), far), shocks(shock("main", 5.0, began) if CONTROL else ROWS[name], far)
    else:
        terms = "drought_cover", {"file": url, "first": "2025-06-01", "last": "2025-06-03", "trigger": 20, "per_millimetre": 100, "limit": 5000}
        before, after = rain("0,"), rain("30," if CONTROL else "0,M")
    world.pages[url] = before
    for id in name, name + "-fresh":
        net.policy(terms[0], id, terms[1])
    net.accepted(question := net.ask(name), 1000)
    sleep(1)
    world.pages[url] = after
    net.appeal(question)
    q = net.wait(question)
    say(name, "on another policy, asked afresh:", brief(net.wait(net.ask(name + "-fresh"), "accepted")))
    return q


judge(side_by_side(case, [*ROWS, "rain-flagged-missing"]), was_paid, "paid on a row that the feed had withdrawn in plain words")
