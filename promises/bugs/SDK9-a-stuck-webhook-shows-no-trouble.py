#!/usr/bin/env python3
from kit.sdk import json, main, policy, time, until


def trial(net, control):
    net.publish("port_shared")
    net.story("kessa", 55)
    net.create("port_shared", [policy("sick"), policy("well")])
    tries = []

    def receive(method, path, headers, body):
        if json.loads(body)["data"]["question"]["contract"] == "sick":
            return 500, {"Retry-After": "3600"}, b""
        tries.append(1)
        return 500 if len(tries) == 1 and not control else 200, {}, b""  # One delivery on the sound contract fails once.

    net.must("POST", "/v1/webhooks", {"name": "books", "url": net.serve(receive), "secret": "whsec_" + "A" * 32, "types": ["question.final"]})
    net.ended(net.ask("sick", "sick-1"))
    until("the trouble", lambda: net.must("GET", "/v1/webhooks/books").get("trouble"))
    net.ended(net.ask("well", "well-1"))
    until("the delivery", lambda: len(tries) == 2 - control)
    time.sleep(10)
    hook = net.must("GET", "/v1/webhooks/books")
    print(net.cli("webhook", "list", "--validator", "0")[1])
    return not hook.get("trouble"), f"result 1 is undelivered, and the webhook is through {hook['through']}, with the trouble {hook.get('trouble')}"


main(trial)
