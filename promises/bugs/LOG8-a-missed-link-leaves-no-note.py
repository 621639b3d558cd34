#!/usr/bin/env python3
"""An appeal's links to a correction give 404 to five of eight validators. The other three read the correction."""

from kit import log as rig
from kit.links import appeal_with_links


async def play(net, c):
    q = await appeal_with_links(net, c, "404", net.members[:5], 90)
    silent = q["paid"] and ("link_unread" not in q.get("note", "") or "/news/2/port" not in q.get("reason", ""))
    return silent, f"{'BUG' if silent else 'ok'}: the claim is {q['status']}, paid {q['paid']} where 0 is owed, note {q.get('note')!r}, reason {q.get('reason')!r}"


rig.main(play, validators=8)
