#!/usr/bin/env python3
from kit.pay import Broken, DAY, HOUR, SITES, iso, main, now

TEMPLATE = """
name: closure
params: {sites: {type: list, of: url, min: 3}, threshold_hours: number, payout: int}
sources:
  - data: params.sites.map(site, site + "/kessa.json")
    select: $.closures[*]
    row: {began: time, ended: time}
    answer: {began: "rows[0].began", ended: "rows[0].ended"}
answer: {began: time, ended: time}
equivalence: {began: {within: 12h}, ended: {within: 12h}}
incident: {began: began, within: 72h}
award: "hours(answer.ended - answer.began) > params.threshold_hours ? params.payout : 0"
"""


async def test(n, control):
    await n.enrol("acme")
    await n.publish("acme", TEMPLATE)
    zero = int(now()) // 60 * 60 - 10 * DAY + 17

    def says(site, began, ended):
        return {SITES[site] + "/kessa.json": {"closures": [{"began": iso(zero + began * HOUR), "ended": iso(zero + ended * HOUR)}]}}

    # One site makes it 49 hours, and two make it 47. The control has the corrected pages from the start.
    await n.data({**says(0, 0, 49), **says(1, 0, 49 if control else 47), **says(2, 2, 49)})
    policy = {"params": {"sites": SITES[:3], "threshold_hours": 48, "payout": 5000}, "cover": {"from": iso(zero - 30 * DAY)}}
    await n.create("acme", "closure", [{"id": "watched", "watch": {"every": "5s"}, **policy}, {"id": "by-hand", **policy}])
    await n.checks("acme", "watched", 3)
    await n.data(says(1, 0, 49))  # Now two of three say 49 hours.
    await n.checks("acme", "watched", 2)
    await n.enrol("rival")
    await n.create("rival", "closure", [{"id": "joins-later", "watch": {"every": "5s"}, **policy}])
    for checks in range(3, 35):  # Thirty checks is the longest that POLICIES.md allows.
        await n.checks("acme", "watched", 1)
        paid = [await n.paid("acme", "watched"), await n.paid("rival", "joins-later")]
        if all(paid):
            break
    owed = (await n.decide("acme", "by-hand"))["paid"]
    if owed != 5000:
        raise Broken(f"a claim by hand was paid {owed}")
    status = (await n.watch("acme", "watched"))["status"]
    return paid != [owed, owed], f"a claim by hand is paid {owed}; after {checks} checks the watch is {status!r}, and has paid {paid[0]} to its twin and {paid[1]} to another payer's that joined later"


main(test)
