#!/usr/bin/env python3
"""Every site and model says just {closed: false}. The dropped field has a predicate with <. In the control it has <=."""

from kit.vote import CONTROL, Network, World, article, brief, verdict

world, net = World(), Network()
pages = ["http://%s.example/kessa" % name for name in "abc"]
for page in pages:
    world.pages[page] = article("The port of Kessa stayed open throughout, the harbour master said.")
world.reads = lambda reader, page: {"answer": {"closed": False, "hours": None}, "quote": "stayed open throughout"}
net.publish(
    """name: closure
params:
  pages: {type: list, of: url, min: 3}
sources: params.pages
prompt: Was the port of Kessa closed, and for how many hours?
answer:
  closed: bool
  hours: {type: number, min: 1, unit: hours, only_if: closed}
equivalence:
  closed: exact
  hours:
    predicate: math.abs(proposed - own) %s 0.1 * own
award: "answer.closed && answer.hours > 48.0 ? 1000 : 0"
pays: once
"""
    % ("<=" if CONTROL else "<"),
    may_refuse=True,
)
net.policy("closure", "kessa", {"pages": pages})

q = net.wait(net.ask("kessa"))
verdict(q.get("answer") == {"closed": False}, "all validators gave the very same answer, and the question came to " + brief(q))
