import asyncio

from kit.rulings import found, iso, main, make, need, now, paid_on, show, sleep, within
from kit.watched import ship

BERTHED = (
    ship("berthed")
    .replace("status: text}", "status: text, berth: int}")
    .replace("{arrived: size(rows) > 0}", '{arrived: size(rows) > 0, berth: "size(rows) > 0 ? rows[0].berth : 0"}')
    .replace("{arrived: bool}", "{arrived: bool, berth: int}")
    .replace("{arrived: exact}", "{arrived: exact, berth: exact}")
    .replace("{arrived: false}", "{arrived: false, berth: 0}")
)


def feed(berth):
    return {"calls": [{"ship": "Tern", "status": "arrived", "berth": 9}] + ([{"ship": "Skua", "status": "arrived", "berth": berth}] if berth else [])}


async def test(n, control):
    """A policy pays if a ship has not arrived by a deadline. Its watch finds the arrival, and a claim is denied. The control has no appeal."""
    await n.publish(ship(), BERTHED)
    due = int(now()) + 28

    async def story(policy, template, at_appeal):
        url = f"http://{policy}.example/calls.json"
        await n.data({url: feed(1)})
        await make(n, template, policy, {"feed": url, "due": iso(due)}, watch={"every": "5s"}, askers=["broker"])
        need((await within(15, lambda: found(n, policy)) or {}).get("arrived"), "the watch should find the arrival")
        code, out = await n.cli("payer", "contract", "watch", policy, "--every", "1d")  # So that the story fits between two checks.
        need(code == 0, out)
        q = await n.until(await n.ask("broker", policy), "accepted")
        await n.data({url: at_appeal})
        if not control:
            await n.post("broker", f"/v1/questions/{q['id']}/appeals", {"reason": "Look again.", "overturns": 0})
        await n.until(q)
        await n.data({url: feed(None)})  # The row rolls off.
        need(now() < due, "the deadline came too soon")
        await sleep(due - now())
        await n.cli("payer", "contract", "watch", policy, "--every", "5s")
        paid = await within(18, lambda: paid_on(n, policy))
        show(f"{policy}, whose watch has found {await found(n, policy)}", await n.claims(policy))
        return paid

    paid = await asyncio.gather(story("corrected", "berthed", feed(2)), story("vanished", "ship", feed(None)))
    return any(paid), f"the ship arrived, and no source denied it; the watch had {paid[0]} paid after a corrected berth, and {paid[1]} after the row rolled off"


main(test, window="4s")
