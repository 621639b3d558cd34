#!/usr/bin/env python3
import sys

try:
    from kit.ops import SITES, brief, main, say, time
except Exception as error:
    print("HARNESS FAILED:", error)
    sys.exit(2)

# Nobody has asked on a policy that pays once. After an upgrade it needs a move. In the control its template needs none.
SOURCE = """
name: prize
version: %d
params:
  pages: {type: list, of: url, min: 3}
  payout: int
sources: params.pages
prompt: What caused the outage?
answer:
  cause: text
  cable: bool
equivalence:
  cause: {principle: Both name the same underlying cause of the outage.}
  cable: exact
award: '%s ? params.payout : 0'
pays: once
"""


def test(net, control):
    net.found(4, net.old)
    net.enrol()
    net.publish(SOURCE % (1, "answer.cable" if control else 'answer.cause.contains("cable")'))
    net.insure("p", "prize", {"pages": [s + "/news" for s in SITES], "payout": 5000})
    net.upgrade(["admin", "acme"])
    time.sleep(12)
    say("questions:", [(q["app"], q["key"]) for q in net.call("/v1/contracts/p/questions")["questions"] or []])
    net.publish(SOURCE % (2, "answer.cable"))
    net.call("/v1/contracts/p/moves", {"template": "prize@2"})
    amended, cancelled = net.send("/v1/contracts/p/amendments", {"params": {"payout": 4000}}, "amend"), net.send("/v1/contracts/p/cancellations", {}, "cancel")
    say("amend:", amended[0], amended[1].get("detail"), "cancel:", cancelled[0], cancelled[1].get("detail"))
    assert cancelled[0] in (200, 202, 409), cancelled
    time.sleep(2)
    net.report("/news", cause="A digger cut a cable.", cable=True)
    return cancelled[0] == 409, f"no party had asked; the cancellation got {cancelled[0]}, and a later claim came to {brief(net.ask('p'))}"


main(test)
