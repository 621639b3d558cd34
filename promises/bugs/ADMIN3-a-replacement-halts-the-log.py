#!/usr/bin/env python3
"""The keys of v3 are replaced as the guide says, while the node of v2 is off. In the control that node runs."""

from kit.ops import main, one_result, say, within


def test(net, control):
    one_result(net)
    card = net.init(7, name="v3")
    if not control:
        net.stop(2)
    net.ask("policy")  # Three of four will do.
    charter = net.propose("next", "--replace", card)
    joins = [net.spawn("change", "join", "next", "--dir", net.home(v), "--charter", charter, log=f"join{v}.txt") for v in (0, 1, 2, 3, 7)]
    assert joins[-1].wait(60) == 0
    within(40, lambda: joins[0].poll() is not None)
    said = (net.dir / "join0.txt").read_text().splitlines()[-1]
    code = net.send("/v1/contracts/policy/questions", {"args": {}}, "later", v=0, timeout=20)[0]
    status = net.send("/v1/status", v=0)[1]
    net.launch(7)
    say("once the new node is started, ready:", within(60, lambda: net.ready(0) and net.ready(7)))
    return code // 100 != 2, f"before the new node runs, join says {said!r}, a claim gets {code}, and the status has epoch {status.get('epoch', 0)} and trouble {status.get('trouble')!r}"


main(test)
