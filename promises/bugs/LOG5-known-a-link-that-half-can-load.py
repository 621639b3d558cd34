#!/usr/bin/env python3
"""An appeal's links give 503 to half of the validators for 90 s, and then load."""

from kit import log as rig
from kit.links import appeal_with_links


async def play(net, c):
    q = await appeal_with_links(net, c, "503", [0, 1], 90)
    void = q["status"] != "final"
    return void, f"{'BUG' if void else 'ok'}: the claim is {q['status']}, reason {q.get('reason')!r}"


rig.main(play)
