#!/usr/bin/env python3
from kit.sdk import Broken, json, main, policy, secrets, threading, time, until


def trial(net, control):
    other = net.enrol("other")
    net.publish("port_shared")
    net.story("kessa", 55)
    net.create("port_shared", [policy("sick"), policy("well")])
    net.create("port_shared", [policy(f"o-{n}") for n in range(50)], token=other)
    got = set()

    def receive(method, path, headers, body):
        event = json.loads(body)
        if event["data"]["question"]["contract"] == "sick" and not control:
            return 500, {}, b""
        got.add((event["type"], event["data"]["question"]["key"]))
        return 200, {}, b""

    net.must("POST", "/v1/webhooks", {"name": "books", "url": net.serve(receive), "secret": "whsec_" + "A" * 32, "types": ["question.final"]})
    net.ended(net.ask("sick", "sick-1"))

    def neighbour(n):  # Another application asks some fifteen questions a second.
        for k in range(10**6):
            net.call(k % 4, "POST", f"/v1/contracts/o-{(7 * n + k) % 50}/questions", {"args": {}}, token=other, key=f"{n}-{k}")
            time.sleep(secrets.randbelow(400) / 1000)

    for n in range(10):
        threading.Thread(target=neighbour, args=[n], daemon=True).start()

    began, own = time.time(), 1
    first = net.must("GET", "/v1/status")["height"]
    while (blocks := net.must("GET", "/v1/status")["height"] - first) < 2000 and time.time() < began + 340:
        net.ended(net.ask("well", key := f"well-{own}"))
        own += 1
        try:
            until("the delivery", lambda: ("question.final", key) in got, 20)
        except Broken:
            print(net.must("GET", "/v1/webhooks/books"))
            return True, f"after {time.time() - began:.0f} s and {blocks} blocks, the sound contract's result {key} was not posted, though the webhook has had only {own} events"
        time.sleep(5)
    return False, f"all {own - 1} results on the sound contract were posted, over {blocks} blocks"


main(trial)
