# mypy: disable-error-code="assignment"
import time

from kit.archives import HOST, SITES, each, main, say
from kit.bucket import Bucket


def test(net, control):
    """v0's bucket takes a second for each reply, well under the 5 s after which it counts as down. The control's is quick."""
    bucket = Bucket(HOST, net.port + 5)
    net.found(4, lambda v: {} if v else {"archive": {"s3": bucket.s3, "keep": "2s"}})
    net.publish("port")
    net.report("kessa", "latest", 9, 55)
    old = [(app, f"{app}-{i}") for app in ("acme", "birch") for i in range(2)]
    for app, policy in old:
        net.insure([policy], app=app)
    for turn in range(12):  # Each policy has twelve claims, in as many packs.
        ids = each(lambda o: net.ask(o[1], f"{o[1]}-{turn}", app=o[0]), old)
        time.sleep(2)
    net.archived(net.wait(ids[0])["proof"]["height"] + 10, 0)
    net.stop(0)  # so that no cache has the packs
    net.start(0)
    net.ready(0)
    time.sleep(3)
    net.stop(0)
    bucket.delay = 0 if control else 1
    net.start(0)
    net.ready(0)

    # Two insurers each list two policies' old claims, and give up after 2 s.
    say("the old lists:", each(lambda o: net.call(o[0], 0, f"/v1/contracts/{o[1]}/questions", timeout=2)[0] or "gave up", old))
    policy = {"id": "new", "template": "port", "params": {"sites": SITES, "place": "kessa", "threshold": 45.0625, "payout": 1, "limit": 1}}
    calls = {"make a policy": ("/v1/contracts", policy), "follow new events": ("/v1/events/page?after=now",), "list open claims": ("/v1/questions?status=open",)}
    replies = dict(zip(calls, each(lambda call: net.call("broker", 0, *call), calls.values())))
    for name, (code, reply) in replies.items():
        say(f"a third application tries to {name}:", code, reply.get("detail", ""))
    assert {code for code, _ in replies.values()} <= {200, 202, 503}
    refused = [name for name, (code, _) in replies.items() if code == 503]
    return refused, f"after the four readers had gone, these got 503: {refused}"


main(test)
