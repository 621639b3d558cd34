# mypy: disable-error-code="var-annotated"
"""An insurer with the default allowance loses 65 appeals among 260 claims. It then appeals a report that has been corrected. In the control it loses 5."""

from kit.ops import SITES, brief, each, main, say, time


def test(net, control):
    net.found(sets=("appeal_window=20s",))
    net.enrol()
    net.enrol("broker")
    net.publish(open("examples/port_closure.yaml").read())
    terms = {"sites": SITES, "threshold_hours": 48, "payout": 5000, "cover": 20000}
    each(lambda i: net.insure(f"p{i}", "port_closure", terms | {"place": "kessa"}, askers=["broker"]), range(260))
    net.insure("last", "port_closure", terms | {"place": "ulm"}, askers=["broker"])
    for place in "kessa", "ulm":
        net.report(f"/port/{place}/latest", closed=True, began="2025-06-10T06:00:00Z", hours=70)
    each(lambda i: net.ask(f"p{i}", wait=None, app="broker"), range(65, 260))
    claims = each(lambda i: net.ask(f"p{i}", wait="accepted", app="broker"), range(65))[: 5 if control else 65]
    each(lambda q: net.call(f"/v1/questions/{q['id']}/appeals", {"reason": "We doubt it."}), claims)
    lost = each(lambda q: net.wait(q["id"], seconds=100), claims)
    assert all(q["paid"] == 5000 for q in lost), lost[:2]
    say(len(lost), "appeals lost")
    q = net.ask("last", wait="accepted", app="broker")
    assert (q["status"], q["award"]) == ("accepted", 5000), q
    net.report("/port/ulm/latest", closed=True, began="2025-06-10T06:00:00Z", hours=7)
    codes, end = [], time.time() + 150
    while time.time() < end and not {202, 409} & set(codes):
        code, reply = net.send(f"/v1/questions/{q['id']}/appeals", {"reason": "The sites now say 7 hours."}, "the-appeal")
        if code not in codes:
            say("the appeal gets", code, reply.get("detail", ""))
        codes.append(code)
        time.sleep(1)
    q = net.wait(q["id"], seconds=30)
    say(brief(q))
    if q["paid"]:
        assert 429 in codes, codes
        return True, f"the payer's first appeal of the claim got 429 {codes.count(429)} times until its window closed, and {q['paid']} was paid for a closure of 7 hours"
    return False, "the corrected claim was not paid"


main(test)
