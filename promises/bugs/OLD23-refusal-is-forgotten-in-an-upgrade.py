#!/usr/bin/env python3
"""A signed claim and a signed cancellation are refused just after the last checkpoint. After the upgrade the same bytes are carried again. In the control they are refused just before it."""

from kit.ops import SITES, json, main, old_file, say, time, urllib, web

from wire import compact, request_digest, signed_headers


def test(net, control):
    net.found(4, net.old)
    net.enrol()
    net.publish(old_file("examples/port_closure.yaml"))
    net.report("/port/kessa/latest", closed=True, began="2025-03-01T06:00:00Z", hours=55)
    for id in "one", "two":
        net.insure(id, "port_closure", {"sites": SITES, "place": "kessa", "threshold_hours": 48, "payout": 1000, "cover": 5000})

    def signed(kind, policy, route, body):
        seed = net.seeds["acme"]
        headers = signed_headers(seed, "acme", net.env["TALLYHALL_NETWORK"], request_digest(seed, kind, "acme", route, policy, "{}"), time.time() + 300)
        request = urllib.request.Request(f"{net.url(0)}/v1/contracts/{policy}/{route}", compact(body).encode(), {**headers, "Idempotency-Key": route, "Content-Type": "application/json"})

        def carry():
            try:
                with web.open(request, timeout=30) as reply:
                    return reply.status, json.load(reply)
            except urllib.error.HTTPError as refusal:
                return refusal.code, json.load(refusal)

        return carry

    writes = signed(1, "one", "questions", {"args": {}}), signed(13, "two", "cancellations", {})

    def have_refused():
        for carry in writes:
            code, reply = carry()
            say("before:", code, reply.get("detail"))
            assert 400 <= code <= 422, code

    net.order("suspend", "admin", "acme")
    if control:
        have_refused()
    net.checkpoint()
    if not control:
        have_refused()
    net.stop(*range(4))
    done = net.convert(range(4), timeout=60)
    if any("did not stop quietly" in out for _, out in done):
        return False, "the upgrade was refused: " + done[0][1][-300:]
    assert all(code == 0 for code, _ in done), done
    net.program = net.new
    net.start(*range(4))
    net.order("resume", "admin", "acme")
    (asked, q), (cancelled, _) = [carry() for carry in writes]
    paid = net.wait(q["id"])["paid"] if asked < 300 else 0
    return min(asked, cancelled) < 300, f"after the upgrade the refused claim got {asked} and was paid {paid}, and the refused cancellation got {cancelled}"


main(test)
