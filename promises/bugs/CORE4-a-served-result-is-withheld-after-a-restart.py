"""A node serves a final result with its proof. All four nodes die at that moment, and that one and another come back, so the log stays halted.
With --control they die three seconds later."""

import asyncio

from kit.outages import Broken, main, now


async def trial(make, control):
    net = await make(4)
    await net.publish("t", 1)
    await net.story("kessa/latest")
    await net.policies("t", ["p"])
    await net.shape({(a, b): {"delay": 0.05} for a in net.members for b in net.members if a != b})
    for turn in range(2 if control else 5):
        path = "/v1/questions/" + (await net.sure("broker", "POST", "/v1/contracts/p/questions", {"args": {}}, f"claim{turn}"))["id"]
        if "proof" not in (served := await net.sure("broker", "GET", path + "?wait=final", node=0, timeout=35)):
            raise Broken("the claim did not end")
        await asyncio.sleep(3 * control)
        await net.kill(net.members)
        net.start(0), net.start(1)
        until = now() + 25
        while not (reply := await net.call("broker", "GET", path, node=0, timeout=12)).ok and now() < until:
            await asyncio.sleep(0.5)
        if not reply.ok:
            other, height = await net.call("broker", "GET", path, node=1, timeout=12), (await net.sure(None, "GET", "/v1/status", node=0))["height"]
            return (
                True,
                f"node 0 served a proof of block {served['proof']['height']}. Restarted at block {height}, it gave {reply.code} for 25 s ({reply.body.get('detail')}), and node 1 gave {other.code}",
            )
        if not await net.ready(net.members, 60):
            raise Broken("the network did not come back")
    return False, f"node 0 served each of {turn + 1} results again, while the log was halted"


main(trial)
