"""Three earthquakes, two of them on one day, go to `contract backtest` and to a network."""

import json
import os

from kit.policies import DAY, HOUR, example, iso, main, need, now, show, sleep, total


async def test(n, control):
    day, url, tiers = (now() // DAY - 20) * DAY, "http://quakes.example/week.json", [{"magnitude": 6, "payout": 1000}]
    shocks = [(day + 10 * HOUR, 7), (day + 7 * DAY + 8 * HOUR, 6.5), (day + (8 if control else 7) * DAY + 14 * HOUR, 6.2)]  # at hours 0, 166 and 172
    feed = {
        "type": "FeatureCollection",
        "features": [
            {"id": f"q{i}", "properties": {"mag": m, "time": int(t) * 1000, "type": "earthquake", "status": "reviewed"}, "geometry": {"coordinates": [10, 10, 5]}} for i, (t, m) in enumerate(shocks)
        ],
    }
    sheet = 'id,cover_from,feed,tiers\nP,%s,%s,"%s"\n' % (iso(day)[:10], url, json.dumps(tiers).replace('"', '""'))
    for name, text in {"quake.yaml": example("earthquake_cover"), "book.csv": sheet, "pages/quakes.example/week.json": json.dumps(feed)}.items():
        os.makedirs(os.path.dirname(path := os.path.join(n.directory, name)), exist_ok=True)
        with open(path, "w") as file:
            file.write(text)
    out = await n.must("contract", "backtest", "quake.yaml", "--book", "book.csv", "--from", iso(day)[:10], "--until", iso(day + 9 * DAY)[:10], "--json")
    tested = json.loads(out)["versions"][0]["totals"][0]["paid"]
    await n.publish(example("earthquake_cover"))
    await n.data({url: feed})
    await n.post("payer", "/v1/templates/earthquake_cover/contracts", {"contracts": [{"id": "P", "params": {"feed": url, "tiers": tiers}, "cover": {"from": iso(day)}, "watch": {"every": "5s"}}]})
    for _ in range(120):
        if total(claims := await n.claims("P")) >= 2000:
            break
        await sleep(1)
    show("the watch's payments", [q for q in claims if q["paid"]])
    need(total(claims) == 2000, "the watch should bring 2000")
    return tested != 2000, f"the back-test says that {tested} is paid, and a network's watch pays 2000"


main(test)
