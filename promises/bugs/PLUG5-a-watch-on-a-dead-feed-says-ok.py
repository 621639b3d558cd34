# mypy: disable-error-code="var-annotated"
from kit.policies import DAY, example, found, main, make, need, now, sleep, watch_of, within


async def test(n, control):
    """An agency retires the address of its feed. The control answers 503 there instead."""
    await n.publish(example("earthquake_cover"))
    urls = {code: f"http://quakes.example/{code}/week.json" for code in ("404", "410")}
    small = {"id": "a", "properties": {"mag": 3, "time": int(now() - DAY) * 1000, "type": "earthquake", "status": "reviewed"}, "geometry": {"coordinates": [1, 1, 5]}}
    await n.data({url: {"features": [small]} for url in urls.values()})
    for code, url in urls.items():
        await make(n, "earthquake_cover", code, {"feed": url, "tiers": [{"magnitude": 6, "payout": 1000}]}, watch={"every": "5s"})
    for code in urls:
        need(await within(20, lambda: found(n, code)), "the watch should read its feed")
    await n.tell({"down": {url: "503" if control else code for code, url in urls.items()}})
    gone, seen = now(), {code: [] for code in urls}
    while now() < gone + 75:
        for code in urls:
            seen[code].append((await watch_of(n, code))["status"])
        await sleep(1)
    print("seconds failing:", {code: s.count("failing") for code, s in seen.items()})
    print((await n.cli("payer", "contract", "watches"))[1])
    print("--failing:", (await n.cli("payer", "contract", "watches", "--failing"))[1])
    last = {code: s[-1] for code, s in seen.items()}
    return "ok" in last.values(), f"75 s after their only feeds were gone, the watches were {last}"


main(test)
