# mypy: disable-error-code="var-annotated"
from kit.markets import gauge
from kit.policies import DAY, example, iso, main, make, now, sleep
from kit.storms import SID, northward, params, sheet


async def test(n, control):
    """Sweeps 400 policies of hurricane_cover, or in the control of earthquake_cover. The payer meanwhile claims on another policy."""
    name, url, book, day = "earthquake_cover" if control else "hurricane_cover", "http://agency.example/now", 400, (now() // DAY - 5) * DAY
    await n.publish(example(name), gauge())
    quake = {"id": "a", "properties": {"mag": 7, "time": int(day) * 1000, "type": "earthquake", "status": "reviewed"}, "geometry": {"coordinates": [1, 1, 5]}}
    await n.data({"http://river.example/now.json": {"readings": [{"level": 2}]}, url: {"features": [quake]}})
    terms, args = {"feed": url, "tiers": [{"magnitude": 6, "payout": 1000}]}, {}
    if not control:
        await n.tell({"pages": {url: sheet(northward(day, [50, 60, 70, 80, 90, 100, 110, 120, 125, 125, 120, 90, 60]))}})
        terms, args = params(url), {"storm": SID}
    await make(n, "gauge", "other", {"feed": "http://river.example/now.json"})
    await n.post("payer", f"/v1/templates/{name}/contracts", {"contracts": [{"id": f"P{i}", "params": terms, "cover": {"from": iso(now() - 100 * DAY)}} for i in range(book)]})
    await n.post("payer", "/v1/contracts/P0/sweeps", {"args": args}, "storm")
    began, codes = now(), []
    while now() < began + 10:
        codes.append((await n.http.call(0, "POST", "/v1/contracts/other/questions", n.token("payer"), {"args": {}}, f"other-{len(codes)}", 10)).code)
        await sleep(0.5)
    asked = (await n.get("payer", "/v1/sweeps/storm"))["asked"]
    return asked < book, f"an idle network opened {asked} of {book} claims of {name} in 10 s, and {codes.count(429)} of the payer's {len(codes)} other claims got 429"


main(test)
