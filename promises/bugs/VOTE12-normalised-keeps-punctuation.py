#!/usr/bin/env python3
"""Half of the models write 'F.C. Orvik' and half 'FC Orvik', under the rule normalised. In the control the first half write 'fc orvik.'"""

from kit.vote import CONTROL, Network, World, article, brief, verdict

world, net = World(), Network()
pages = ["http://%s.example/final" % name for name in "abc"]
for page in pages:
    world.pages[page] = article("F.C. Orvik won the final by two goals to one, the league said.", title="The cup final")
spellings = ["fc orvik." if CONTROL else "F.C. Orvik", "FC Orvik"]
world.reads = lambda reader, page: {"answer": {"winner": spellings[reader % 2]}, "quote": "F.C. Orvik won the final"}
net.publish("""name: final
params:
  pages: {type: list, of: url, min: 3}
sources: params.pages
prompt: Which club won the final?
answer:
  winner: {type: text, max: 40}
equivalence:
  winner: normalised
award: 'answer.winner.contains("orvik") ? 100 : 0'
pays: once
""")
net.policy("final", "cup", {"pages": pages})

q = net.wait(net.ask("cup"))
verdict(q["paid"] == 100, "answers that differ only in case or punctuation, %s, came to %s" % (spellings, brief(q)))
