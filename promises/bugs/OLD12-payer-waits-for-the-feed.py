#!/usr/bin/env python3
"""A true 7.1 is accepted. It rolls off its feed, and an aftershock stays. The payer appeals, and the holder asks again. In the control no aftershock stays."""

from kit.old import CONTROL, DAY, HOUR, Network, T0, World, brief, example, judge, quake_terms, say, shock, shocks, side_by_side, sleep, time

world, net = World(), Network()
net.publish(example("earthquake_cover", appeal_window="10s", patience="30s", max_age="0s"))


def case(name):
    url, (key, holder), began = "http://%s.example/week.geojson" % name, net.holder(), T0 - 7 * DAY + HOUR
    far, after = shock("far", 4, T0 - DAY, lon=10), [shock("after", 3, began + HOUR)] * (name == "aftershock")
    world.pages[url] = shocks(far, *after, shock("main", 7.1, began))
    net.policy("earthquake_cover", name, quake_terms(url), holder=key)
    net.accepted(question := net.ask(name, app=holder), 1000)
    sleep(3)
    world.pages[url] = shocks(far, *([] if CONTROL else after or [shock("after", 3, time.time())]))
    net.appeal(question)
    say(name, "the appeal:", brief(q := net.wait(question)))
    return q if q["paid"] else net.wait(net.ask(name, app=holder))


judge(side_by_side(case, ["aftershock", "aftershock-after-the-count"]), lambda q: not q["paid"], "lost a true, accepted payout for good")
