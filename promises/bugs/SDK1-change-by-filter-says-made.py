#!/usr/bin/env python3
from kit.sdk import Broken, main, policy, time


def trial(net, control):
    net.publish("port")
    net.create("port", [policy("a-1", public=True), policy("b-1")])

    def command(*args):
        code, out, err = net.cli("contract", *args)
        print("contract", *args, "-> exit", code, " / ".join((out + "\n" + err).strip().splitlines()[:2])[:200])
        return code

    if not control:  # The rise was first booked for next month.
        for prefix in "a-", "b-":
            if command("amend", "--prefix", prefix, '{"payout":2000}', "--from", "+30d"):
                raise Broken("the booking failed")
    said = {"a-1": command("amend", "--prefix", "a-", '{"payout":2000}', "--public=false"), "b-1": command("move", "b-1", '{"payout":2000}')}
    time.sleep(4)
    net.story("kessa", 55, began=time.time() - 1)
    time.sleep(3)
    paid = {id: net.ended(question)["paid"] for id, question in [(id, net.ask(id, "claim-" + id)) for id in said]}
    stranger = net.call(1, "GET", "/v1/contracts/a-1/questions", token="")[0]
    if not set(paid.values()) <= {1000, 2000}:
        raise Broken(f"paid {paid}")
    showed = any(said[id] == 0 and paid[id] != 2000 for id in said) or said["a-1"] == 0 and stranger == 200
    return showed, f"the changes to 2000 exited {said}; a later closure paid {paid}; a stranger who lists the claims on a-1 gets {stranger}"


main(trial)
