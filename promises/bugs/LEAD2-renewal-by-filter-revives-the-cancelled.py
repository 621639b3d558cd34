#!/usr/bin/env python3
import sys

try:
    from kit.pay import Broken, DAY, SITES, example, iso, main, now, quakes, sleep
except Exception as error:
    print("HARNESS FAILED:", error)
    sys.exit(2)

# The book is renewed by a filter. One policy of it had been cancelled. In the control that policy does not meet the filter.


async def test(n, control):
    await n.enrol("acme")
    await n.publish("acme", example("earthquake_cover"))
    feed, gone = SITES[0] + "/feed.json", "x-gone" if control else "p-gone"
    params = {"feed": feed, "tiers": [{"magnitude": 6, "payout": 5000}]}
    await n.create("acme", "earthquake_cover", [{"id": id, "params": params, "cover": {"ends": "+30d"}} for id in ("p-live", gone)])
    await n.post("acme", f"/v1/contracts/{gone}/cancellations")
    await sleep(2)
    for more in ["--dry-run"], []:
        code, out = await n.cli("acme", "contract", "renew", "--prefix", "p-", "--until", iso(now() + 395 * DAY)[:10], *more)
        print("renew", *more, "exit", code, out)
    if code and "refused" not in out:
        raise Broken(out)
    for id in "p-live", gone:
        print(id, (await n.cli("acme", "contract", "history", id))[1], sep="\n")
    await sleep(4)
    await n.data({feed: quakes((now() - 1, 6.5))})
    await sleep(2)
    q = await n.decide("acme", gone)
    return q["paid"] > 0, f"the renewal exited {code}; a shock after the cancellation was paid {q['paid']} on the cancelled policy ({q.get('note')})"


main(test)
