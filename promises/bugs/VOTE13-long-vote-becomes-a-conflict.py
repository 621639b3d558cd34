#!/usr/bin/env python3
"""Three sites give one list of berths, and 53, 54 and 55 hours. The answer has about 750 bytes. In the control it has about 400."""

from kit.vote import CONTROL, Network, World, article, brief, re, verdict

world, net = World(), Network()
berths = ["berth number %d of the northern terminal" % n for n in range(9 if CONTROL else 17)]
pages = ["http://%s.example/kessa" % name for name in "abc"]
for page, hours in zip(pages, (53, 54, 55)):
    world.pages[page] = article("These berths were closed for %d hours: %s." % (hours, ", ".join(berths)))


def reads(reader, page):
    found = re.search(r"closed for (\d+) hours", page)
    return {"answer": {"berths": berths, "hours": int(found[1])}, "quote": found[0]}


world.reads = reads
net.publish(
    """name: berths
params:
  pages: {type: list, of: url, min: 3}
sources: params.pages
prompt: Which berths at Kessa were closed, and for how many hours?
answer:
  berths: {type: list, of: {type: text, max: 45}, max: 20}
  hours: {type: number, unit: hours}
equivalence:
  berths: exact
  hours: {within: 2}
award: "answer.hours > 48.0 ? 10 * size(answer.berths) : 0"
pays: once
""",
    may_refuse=True,
)
net.policy("berths", "kessa", {"pages": pages})

q = net.wait(net.ask("kessa"))
verdict(q["paid"] == 10 * len(berths) or q.get("cause") == "contract_failed", "three sites that agree within the tolerance came to " + brief(q)[:160])
