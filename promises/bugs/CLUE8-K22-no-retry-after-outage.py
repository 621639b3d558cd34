"""A claim is made in cover, and an outage leaves it undetermined. The cover then ends. In the control it goes on."""

from kit.ops import SITES, brief, iso, main, say, time

TEMPLATE = """
name: flight_delay
params: {sites: {type: list, of: url, min: 2}, flight: slug, payout: {type: int, min: 0}}
sources:
  - pages: params.sites.map(site, site + "/flight/" + params.flight)
prompt: How many hours late was flight {{ params.flight }}?
answer: {hours: {type: number, min: 0}}
equivalence: {hours: {within: 0.2}}
pays: once
patience: 5s
award: 'answer.hours > 3 ? params.payout : 0'
"""


def test(net, control):
    net.found()
    net.enrol()
    net.publish(TEMPLATE)
    ends = time.time() + (3600 if control else 15)
    net.insure("policy", "flight_delay", {"sites": SITES, "flight": "a", "payout": 5000}, cover={"from": "2025-01-01T00:00:00Z", "until": iso(ends)})
    for site in SITES:
        net.pages[site + "/flight/a"] = 503
    q = net.ask("policy", seconds=150)
    say("in the outage:", brief(q))
    assert (q["status"], q.get("cause")) == ("undetermined", "fault"), q
    time.sleep(2 if control else max(0, ends + 3 - time.time()))
    net.report("/flight/a", hours=7)
    net.env.update(TALLYHALL_TOKEN=net.token("acme"))
    nodes = ("--node", ",".join(map(net.url, range(4))))
    code, out = net.cli("questions", "retry", q["id"], *nodes)
    say("questions retry: exit", code, out[-260:])
    assert code in (0, 4), out
    if code:
        status, fresh = net.send("/v1/contracts/policy/questions", {"args": {}}, "fresh")
        say("a new claim:", status, brief(net.wait(fresh["id"])) if status == 202 else fresh.get("detail"))
    paid = sum(net.wait(c["id"], seconds=90)["paid"] for c in net.call("/v1/questions?contract=policy")["questions"])
    return paid != 5000, f"a true claim worth 5000 was made in cover; its retry exited with {code}, and the policy paid {paid}"


main(test)
