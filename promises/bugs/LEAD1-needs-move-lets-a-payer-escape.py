#!/usr/bin/env python3
import os
import sys

try:
    from kit.ops import SITES, brief, main, old_file, public_key, say, time
except Exception as error:
    print("HARNESS FAILED:", error)
    sys.exit(2)

# A policy needs a move after an upgrade. Its payer alone moves it to a version that awards nothing. In the control the version is honest.


def test(net, control):
    net.found(4, net.old)
    net.enrol()
    rule = "answer.category in params.covered"
    net.publish(old_file("examples/outage_cause.yaml").replace(rule, 'answer.cause.contains("cable")'))
    seed = os.urandom(32).hex()
    holder, terms = "th_" + seed, {"sites": SITES, "place": "tarn", "covered": ["network"], "payout": 5000, "cover": 20000}
    net.report("/outage/tarn/latest", began="2025-03-01T06:00:00Z", cause="A digger cut a fibre cable.", category="network")
    for id in "held", "twin":
        net.insure(id, "outage_cause", terms, holder=public_key(seed))
    assert net.ask("twin", app=holder)["paid"] == 5000, "the loss is not owed"
    net.upgrade(["admin", "acme"])
    say("needs_move:", net.call("/v1/contracts/held").get("needs_move"))
    say("a claim before the move:", brief(net.ask("held", app=holder)))
    source = open("examples/outage_cause.yaml").read()
    assert rule in source
    for version, text in (2, source), (3, old_file("examples/outage_cause.yaml")):  # whichever has the same state
        net.publish(text.replace(rule, rule if control else rule + " && params.payout < 0") + f"\nversion: {version}\n")
        code, reply = net.send("/v1/contracts/held/moves", {"template": f"outage_cause@{version}"}, f"move-{version}")
        say("the payer's move, with no consent:", code, reply.get("detail", ""))
        if code != 422:
            break
    if code == 409:
        return False, "the move needs the holder's consent"
    assert code // 100 == 2, reply
    say("a claim:", brief(net.ask("held", app=holder)))
    code, old = net.send("/v1/contracts/held/questions", {"args": {"@edition": 1}}, "old-edition", app=holder)
    say("a claim under edition 1:", code, code // 100 == 2 and brief(net.wait(old["id"], app=holder)))
    time.sleep(10)
    claims = net.call("/v1/contracts/held/questions")["questions"]
    paid = sum(q["paid"] for q in claims)
    return paid != 5000, f"a twin was paid 5000 for the loss; after the payer's move, {len(claims)} questions on this policy were paid {paid}"


main(test)
