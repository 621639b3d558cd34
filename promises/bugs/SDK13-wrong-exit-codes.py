#!/usr/bin/env python3
from kit.sdk import main, policy


def trial(net, control):
    net.publish("port")
    net.create("port", [policy("p-1")])
    cases = (
        [(4, "contract cancel p-1 --from 2020-01-01"), (2, "ask p-1 nojson"), (2, "contract show")]
        if control
        else [(4, "contract cancel --prefix p- --from 2020-01-01"), (2, "ask p-1 --metadata nojson"), (2, "contract cancel"), (2, "contract cancel p-1 --prefix p-")]
    )
    wrong = []
    for wanted, line in cases:
        code, _, err = net.cli(*line.split())
        print(f"{line}: exit {code}, for {wanted}: {' / '.join(err.splitlines())[:200]}")
        wrong += [line] * (code != wanted)
    return wrong, f"{len(wrong)} of {len(cases)} commands had another exit code than the listed one"


main(trial)
