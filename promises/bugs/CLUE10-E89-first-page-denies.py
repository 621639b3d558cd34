"""Three feeds put a long closure on their second page. Another three rename one optional field to the other's name. In the control all is as declared."""

from kit.ops import SITES, brief, main, say

TEMPLATE = """
name: %s
params: {feeds: {type: list, of: url, min: 2}, payout: {type: int, min: 0}}
sources:
  - data: params.feeds
    select: $.closures[*]
    %s
    answer: {hours: "sum(rows.map(r, r.hours))"}
answer: {hours: {type: number, min: 0}}
equivalence: {hours: {within: 1}}
pays: once
patience: 10s
award: 'answer.hours > 48 ? params.payout : 0'
"""


def test(net, control):
    net.found()
    net.enrol()
    short, long = {"hours": 3}, {"hours": 53}
    cases = {
        "paged": ("row: {hours: {type: number, min: 0}}", {"page": 1, "closures": [short, long] if control else [short]}),
        "renamed": ("row: {hours: {type: number, min: 0, default: 0}}\n    optional: [hours, note]", {"closures": [short, long if control else {"note": 53}]}),
    }
    denied = []
    for name, (row, data) in cases.items():
        code, reply = net.send("/v1/templates", {"source": TEMPLATE % (name, row)}, name)
        if code in (400, 422) and "whole" in str(reply):
            say(name, "is refused:", reply)
            continue
        assert code // 100 == 2, reply
        feeds = [f"{site}/{name}" for site in SITES]
        for feed in feeds:
            net.data(feed, data)
            net.data(feed + "?page=2", {"page": 2, "closures": [long] if name == "paged" and not control else []})
        net.insure(name, name, {"feeds": feeds, "payout": 5000})
        q = net.ask(name, seconds=100)
        say(name, brief(q))
        assert q["status"] in ("final", "undetermined"), q
        denied += [name] * (q["outcome"] == "denied")
    return "paged" in denied, f"of two true claims of 56 hours, these were denied: {denied}"


main(test)
