#!/usr/bin/env python3
"""A template's award reads a text. Its accepted answers are appealed after an upgrade. The pages never change. The control does not upgrade."""

import os
from kit.ops import SITES, brief, each, main, old_file, public_key, say


def test(net, control):
    net.found(4, net.old)
    net.enrol()
    for name, rule in ("excluded", '!answer.cause.contains("sabotage")'), ("covered", 'answer.cause.contains("cable")'):
        source = old_file("examples/outage_cause.yaml").replace("answer.category in params.covered", rule)
        net.publish(source.replace("name: outage_cause", "name: " + name) + "\nappeal_window: 90s\n")
    seed = os.urandom(32).hex()
    holder, claims = "th_" + seed, {}
    for place, cause in ("excluded", "It was sabotage by the firm's own staff."), ("covered", "A digger cut a fibre cable."):
        net.report(f"/outage/{place}/latest", began="2025-03-01T06:00:00Z", cause=cause, category="network")
        net.insure(place, place, {"sites": SITES, "place": place, "covered": [], "payout": 5000, "cover": 20000}, holder=public_key(seed))
        claims[place] = net.ask(place, wait="accepted", app=holder)
        say("before:", place, brief(claims[place]), claims[place]["answer"])
    assert [q["award"] for q in claims.values()] == [0, 5000]
    if not control:
        net.upgrade(["admin", "acme"])
    for place, appellant in ("excluded", holder), ("covered", "acme"):
        assert net.call(f"/v1/questions/{claims[place]['id']}")["status"] != "final", "the window closed too soon"
        say("appeal:", place, net.send(f"/v1/questions/{claims[place]['id']}/appeals", {"overturns": 0}, "appeal", app=appellant)[0])
    excluded, covered = ended = each(lambda q: net.wait(q["id"], seconds=170), claims.values())
    for q in ended:
        say("after:", q["contract"], brief(q), q.get("answer"))
    wrong = excluded["status"] != "undetermined" and excluded["award"] > 0 or covered["status"] != "undetermined" and covered["award"] != 5000
    return wrong, f"the excluded claim is {excluded['status']} and was paid {excluded['paid']}; the covered one is {covered['status']} and was paid {covered['paid']}"


main(test)
