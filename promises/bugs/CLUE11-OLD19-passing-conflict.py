"""Three sites say 0, 31 and 70 hours for 30 s, and then 0, 70 and 70. One claim is first heard then, and another is under appeal. In the control that lasts 3 s."""

from kit.ops import SITES, brief, each, main, say, time


def test(net, control):
    net.found(sets=("appeal_window=5s",))
    net.enrol()
    net.publish(open("examples/port_closure.yaml").read())

    def sites(place, *hours):
        for site, h in zip(SITES, hours):
            net.report(f"/port/{place}/latest", [site], **({"closed": True, "began": "2025-06-10T06:00:00Z", "hours": h} if h else {"closed": False, "hours": 0}))

    for place in "first", "appealed":
        net.insure(place, "port_closure", {"sites": SITES, "place": place, "threshold_hours": 48, "payout": 5000, "cover": 20000})
    sites("appealed", 0, 70, 70)
    appealed = net.ask("appealed", wait="accepted")
    assert (appealed["status"], appealed["award"]) == ("accepted", 5000), appealed
    for place in "first", "appealed":
        sites(place, 0, 31, 70)
    net.call(f"/v1/questions/{appealed['id']}/appeals", {"reason": "We doubt it."})
    first = net.ask("first", wait=None)
    time.sleep(3 if control else 30)
    for place in "first", "appealed":
        sites(place, 0, 70, 70)
    ends = each(lambda q: net.wait(q["id"], seconds=120), (first, appealed))
    for q in ends:
        say(q["contract"], brief(q))
    void = [q["contract"] for q in ends if q["status"] in ("final", "undetermined") and q["paid"] != 5000]
    return bool(void), f"with a patience of an hour, these true claims ended unpaid: {void}"


main(test)
