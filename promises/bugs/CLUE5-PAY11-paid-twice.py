"""Three feeds correct the date of one closure, whose id stays the same, by 80 hours. In the control they move it by 10."""

from kit.ops import SITES, brief, main, say

TEMPLATE = """
name: closures
params: {feeds: {type: list, of: url, min: 2}, payout: {type: int, min: 0}}
sources:
  - data: params.feeds
    select: $.closures[*]
    whole: {total: $.count}
    ids: [id]
    row: {began: time, hours: {type: number, min: 0}}
    answer: {began: "rows[0].began", hours: "rows[0].hours"}
answer: {began: time, hours: {type: number, min: 0}}
equivalence: {began: {within: 12h}, hours: {within: 2}}
incident: {began: began, within: 72h}
award: 'answer.hours > 48 ? params.payout : 0'
"""


def test(net, control):
    net.found()
    net.enrol()
    net.publish(TEMPLATE)
    feeds = [site + "/closures.json" for site in SITES]
    net.insure("policy", "closures", {"feeds": feeds, "payout": 5000})
    claims = []
    for began in "2025-06-10T06:00:00Z", "2025-06-10T16:00:00Z" if control else "2025-06-13T14:00:00Z":
        for feed in feeds:
            net.data(feed, {"count": 1, "closures": [{"id": "KES-1", "began": began, "hours": 70}]})
        claims.append(net.ask("policy"))
        say(brief(claims[-1]))
    assert claims[0]["paid"] == 5000 and claims[1]["status"] in ("final", "undetermined"), claims
    total = sum(q["paid"] for q in claims)
    return total > 5000, f"the one closure KES-1, worth 5000, was paid {total}"


main(test)
