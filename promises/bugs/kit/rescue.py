"""A real divergence of four validators of rules 5 (JURY6), and its rescue by the program under test.

OLD names the program of b06ceb11. Without it, that is built. Every program is unchanged.
"""

import time

from kit.recoveries import SITES, each, iso, say, until, within

BEGAN = iso(time.time() // 86400 * 86400 - 10 * 86400 + 6 * 3600)
FEED = "http://river.example/%s.json"


def gauge(name, more):
    return f"""name: {name}
params: {{feed: url}}
sources:
  - data: params.feed
    format: json
    select: $.readings[*]
    row: {{level: int}}
    answer: {{level: "rows[0].level"}}
quorum: authority
answer: {{level: int}}
equivalence: {{level: exact}}
award: "answer.level >= 5 ? 1000 : 0"
max_age: 0s
{more}
"""


def river(net, name, level):
    net.data(FEED % name, {"readings": [{"level": level}]})
    return {"feed": FEED % name}


def claims(net, policy):
    return net.call(f"/v1/contracts/{policy}/questions")["questions"]


def found(net):
    net.found(4, program=net.old)
    net.enrol()


def doom(net):
    """Returns some 12 s after the first checkpoint. The network works as usual until the second, and then halts."""
    net.publish(open("examples/port_closure.yaml").read() + """\nappeal_window: 2h\narticles: {pattern: '["/news/*/*"]', from: 'add_days(today, -30)'}\n""")
    for id in "jury", "clock":
        net.insure(id, "port_closure", {"sites": SITES, "place": id, "threshold_hours": 48, "payout": 5000, "cover": 20000})
    news = lambda hours: net.report("/port/jury/latest", closed=True, began=BEGAN, hours=hours)
    record = lambda q: net.call(f"/v1/questions/{q['id']}/record")
    net.report("/port/clock/latest", closed=True, began=BEGAN, hours=12)

    def clock():
        sent = time.time()
        return record(net.ask("clock", wait=None))["asked"]["clock_ns"] / 1e9 + time.time() - sent

    news(53)
    first = net.ask("jury", wait="accepted")
    assert first["status"] == "accepted", first
    for moment in 45, 56:
        time.sleep(max(moment - clock(), 0))
    news(54)
    second = net.ask("jury", wait=None)
    time.sleep(1)
    news(31)
    net.call(f"/v1/questions/{first['id']}/appeals", {})
    net.wait(second["id"], "accepted", 30)
    heard = record(second)["rounds"][0]
    moments = [m["clock_ns"] / 1e9 for m in (heard["called"], record(first)["appeals"][0]["decided"], heard["decided"])]
    assert moments == sorted(moments) and moments[0] < 60 < moments[2], moments
    until(lambda: all(any(f.is_file() and not f.name.endswith("new") for f in (net.home(v) / "data").rglob("checkpoint*")) for v in range(4)), 20, "for the checkpoint")
    time.sleep(4)
    for v in 0, 1:
        net.stop(v)
        net.start(v)
    say("two validators have restarted; the network still works")


def halted(net):
    return [v for v in net.up if net.send("/v1/status", v=v, timeout=3)[1].get("halted")]


def recover(net, vs=range(4), *flags):
    return each(lambda v: net.cli("recover", "rescue", "--diverged", "--dir", net.home(v), *flags, program=net.new, timeout=60), vs)


def rescue(net):
    """Waits for the halt, follows "After a divergence", and returns what the command printed."""
    until(lambda: len(halted(net)) >= 2, 75, "for the divergence")
    within(5, lambda: len(halted(net)) == 4)
    say("halted:", halted(net))
    net.stop(*net.up)
    done = recover(net)
    assert all(code == 0 for code, _ in done), done
    say(done[0][1].replace(str(net.dir), ""))
    net.program = net.new
    net.start(0, 1, 2, 3)
    return done[0][1]
