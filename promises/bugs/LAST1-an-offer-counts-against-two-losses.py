#!/usr/bin/env python3
"""One offered payment, dated by its day, counts against a loss before the move and again against one after it. The control dates it by the hour."""
import os
import sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "kit"))
from cash import holder, port_template, report
from net import DAY, HOUR, main, sleep
from wire import iso, now


async def story(n, id, exact):
    honest, own = f"http://{id}-news.example", f"http://{id}-payer.example"
    (token, key), log = holder(), []
    day = (int(now()) - 37 * HOUR) // DAY * DAY  # It is over in every zone, and began at most 75 hours ago.
    await n.create("ins", "port", [{"id": id, "holder": key, "params": {"site": honest}, "cover": {"from": iso(day - 30 * DAY)}}])

    async def claim(who, site, name, began, **args):
        await n.tell({"pages": {f"{site}/{name}": report(began, 800)}})
        q = await n.decide(who, id, {"incident": name, **args})
        log.append(f"{id}: {name}, began {began}, award {q.get('award')}: {q['status']}, paid {q['paid']} {q.get('note', '')}")

    await n.post("ins", f"/v1/contracts/{id}/moves", {"params": {"site": own}})
    await claim("ins", own, "offered", iso(day + 12 * HOUR)[:None if exact else 10], **{"@edition": 2})
    await claim(token, honest, "first", iso(day - 80 * HOUR), **{"@edition": 1})
    await sleep(3)
    second = iso(int(now()) - 2)
    await claim(token, own, "second", second)
    print("\n".join(log))
    await sleep(2)
    return await n.paid("ins", id)


async def test(n, control):
    await n.enrol("ins")
    await n.publish("ins", port_template().replace("within: 12h", "within: 1s").replace("within: 72h", "within: 96h"))
    paid = await story(n, "moved", control)
    return paid < 1600, f"two separate losses of 800 were paid {paid} in all"

main(test)
