# mypy: disable-error-code="func-returns-value"
"""A live page changes its figure at each read, until the claim has used most of its rounds. It then settles. In the control it never changes."""

import itertools

from kit.ops import article, brief, main, say, time, within

TEMPLATE = """
name: outage
params: {payout: {type: int, min: 0}}
args: {story: slug}
sources:
  - pages: '["http://one.example/" + args.story]'
quorum: authority
prompt: For how many hours was the power out in {{ args.story }}?
answer: {hours: {type: number, min: 0}}
equivalence: {hours: {within: 2}}
pays: every_time
order: submission
award: 'answer.hours > 48 ? params.payout : 0'
"""


def test(net, control):
    net.found()
    net.enrol()
    net.publish(TEMPLATE)
    net.insure("policy", "outage", {"payout": 5000})
    figures, reads = itertools.count(50, 5), [time.time()]
    net.pages["http://one.example/live"] = article(hours=70) if control else lambda: reads.append(time.time()) or article(hours=next(figures))
    net.pages["http://one.example/clear"] = article(hours=70)
    q = net.ask("policy", {"story": "live"}, wait=None)
    behind = net.ask("policy", {"story": "clear"}, wait=None)
    show = lambda q: net.call(f"/v1/questions/{q['id']}")
    within(130, lambda: show(q)["status"] in ("final", "undetermined") or reads[-1] > reads[0] + 45 and time.time() > reads[-1] + 10)
    net.pages["http://one.example/live"] = article(hours=70)
    now = show(q)
    say("the page settles after", len(reads) - 1, "reads:", brief(now), now.get("parked"))
    last = net.wait(q["id"], seconds=60)
    rounds = len(net.call(f"/v1/questions/{q['id']}/record")["rounds"])
    say("then:", brief(last), last.get("parked"), "; rounds:", rounds, "; the clear claim behind it:", brief(show(behind)))
    if last["status"] not in ("accepted", "final", "undetermined"):
        return True, f"a minute after the page settled, the claim still rests, says {last.get('parked', {}).get('detail')!r}, and the claim behind it is {show(behind)['status']}"
    if "too slow" in str(now.get("parked")):
        return True, "the claim said that models or sources were too slow, though none was"
    return False, f"the claim is {last['status']}"


main(test)
