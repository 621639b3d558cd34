#!/usr/bin/env python3
"""A claim gets 422, "nothing has changed, and nothing will", and is paid all the same."""

from kit import log as rig
from kit.log import CONTROL, book


async def play(net, c):
    trial = rig.Trial(c, "")
    lagged, replayed = await trial.policies("port", (45.0625,) * 2)
    await trial.tell(book.closure(trial.began, 55))
    # The same template with one more arg.
    source = book.source("port").replace("name: port", "name: port_berth").replace("args:\n", "args:\n  berth: {type: slug, default: any}\n")
    await c.must("acme", "/v1/templates", {"source": source})
    args = {"incident": "latest"} if CONTROL else {"incident": "latest", "berth": "north"}
    saw = []

    async def judge(name, refusal, taken):
        q = await c.until(taken.body, "final") if taken.ok else {}
        print(f"{name}: one reply was {refusal.code} {refusal.body.get('detail', '')!r}; the other {taken.code}; status {q.get('status')}, paid {q.get('paid')}")
        if 402 <= refusal.code <= 422 and q:
            saw.append(f"{name}: {refusal.code}, and paid {q['paid']}")

    # 1. Node 3 is cut off for a moment. The policy moves, and a claim is acknowledged. The same claim is sent again to node 3.
    await net.cut(rig.around(net, [3]))
    moved = await c.call("acme", "POST", f"/v1/contracts/{lagged}/moves", {"template": "port_berth"}, "move-1", node=0, timeout=20)
    send = c.signed({**c.claim("broker", lagged), "args": args})
    taken = await c.persist(lambda: send(0), 5)
    if not moved.ok or not taken.ok:
        raise rig.Broken(f"{moved.raw} {taken.raw}")
    again = await send(3)
    await net.cut([])
    await judge("an acknowledged claim, sent again to a node that is behind", again, taken)

    # 2. No fault. A signed claim is refused, the policy moves, and the very same signature is sent again.
    send = c.signed({**c.claim("broker", replayed), "args": args})
    first = await c.persist(lambda: send(0), 5)
    await c.must("acme", f"/v1/contracts/{replayed}/moves", {"template": "port_berth"}, "move-2")
    await judge("a refused signature, sent again after a move", first, await c.persist(lambda: send(1), 5))
    return saw, "BUG: " + "; ".join(saw) if saw else "ok: no claim was both refused and taken"


rig.main(play)
