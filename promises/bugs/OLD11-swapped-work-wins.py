#!/usr/bin/env python3
"""A cheat submits empty work first, and a rival then submits good work. The cheat swaps in a copy, and appeals. In the control it appeals with no swap."""

from kit.old import CONTROL, Network, World, brief, verdict

world, net = World(), Network()
net.publish("""name: prize
params: {host: url}
args: {submission: slug}
sources: params.host + "/work/" + args.submission
quorum: authority
prompt: Does this essay name the capital of France?
answer: {meets: bool}
equivalence: {meets: exact}
award: "answer.meets ? 1000 : 0"
order: submission
pays: once
audit: all
appeal_window: 15s
""")
world.reads = lambda reader, page: {"answer": {"meets": "Paris" in page}, "quote": "The capital of France is"}
EMPTY, GOOD = [(200, {"Content-Type": "text/plain"}, "An essay on the cities of Europe. The capital of France is %s." % x) for x in ("to be filled in", "Paris")]
world.pages.update({"http://files.example/work/cheat": EMPTY, "http://files.example/work/rival": GOOD})
for app in "cheat", "rival":
    net.enrol(app)
net.policy("prize", "prize", {"host": "http://files.example"}, askers=["cheat", "rival"])
net.accepted(cheat := net.ask("prize", {"submission": "cheat"}, app="cheat"), 0)
net.accepted(rival := net.ask("prize", {"submission": "rival"}, app="rival"), 1000)
if not CONTROL:
    world.pages["http://files.example/work/cheat"] = GOOD
net.appeal(cheat, app="cheat")
cheat, rival = net.wait(cheat), net.wait(rival)
verdict(not cheat["paid"], "the cheat was paid %d; the rival, who did the work first, got %s" % (cheat["paid"], brief(rival)))
