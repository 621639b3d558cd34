#!/usr/bin/env python3
"""An appeal's links to a correction give 404 for 75 s, and then load."""

from kit import log as rig
from kit.links import appeal_with_links


async def play(net, c):
    q = await appeal_with_links(net, c, "404", net.members, 75)
    return q["paid"], f"{'BUG' if q['paid'] else 'ok'}: the claim is {q['status']}, paid {q['paid']} where 0 is owed, note {q.get('note')!r}"


rig.main(play)
