#!/usr/bin/env python3
"""A token is revoked while one node is cut off, and then reads an ended question there."""

from kit import log as rig
from kit.log import asyncio, book


async def play(net, c):
    t, seed = rig.Trial(c, ""), c.hex(32)
    [policy] = await t.policies("port")
    await t.tell(book.closure(t.began, 55))
    await c.must("acme", "/v1/keys", {"name": "desk", "public_key": rig.public_key(seed), "scopes": ["read"]}, "key-1")
    q = await c.until(await t.ask(policy), "final")
    await asyncio.sleep(2)
    if not rig.CONTROL:
        await net.cut(rig.around(net, [3]))
    if not (await c.call("acme", "DELETE", "/v1/keys/" + rig.public_key(seed), None, "key-2", 0, 20)).ok:
        raise rig.Broken("the token was not revoked")
    await asyncio.sleep(15)
    reply = await net.http.call(3, "GET", "/v1/questions/" + q["id"], f"th_{seed}_acme", timeout=20)
    return reply.ok, f"{'BUG' if reply.ok else 'ok'}: 15 s after its revocation, the token got {reply.code}"


rig.main(play)
