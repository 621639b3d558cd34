#!/usr/bin/env python3
from kit.pay import SITES, main

TEMPLATE = """
name: frost
params: {station: url, zone: zone, payout: int}
sources:
  - data: params.station
    select: $.days[*]
    row: {day: date, low: int}
    answer: {day: "rows[0].day", low: "rows[0].low"}
quorum: authority
answer: {day: date, low: int}
equivalence: {day: exact, low: exact}
incident: {began: day, zone: zone, within: 7d}
award: "answer.low < 0 ? params.payout : 0"
"""


async def test(n, control):
    await n.enrol("acme")
    await n.publish("acme", TEMPLATE)
    station, month = SITES[0] + "/days.json", "2026-04" if control else "2026-03"  # New York's clocks went forward on 8 March.
    await n.data({station: {"days": [{"day": month + "-15", "low": -4}]}})
    params = {"station": station, "zone": "America/New_York", "payout": 1000}
    await n.create("acme", "frost", [{"id": "p", "params": params, "cover": {"starts": month + "-01", "waiting": "14d"}}])
    q, shown = await n.decide("acme", "p"), await n.get("acme", "/v1/contracts/p")
    return q["paid"] != 1000, f"cover starts on the 1st, and waits 14d; covers_from is {shown.get('covers_from')}; a frost on the 15th was paid {q['paid']} ({q.get('note')})"


main(test)
