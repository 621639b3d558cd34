#!/usr/bin/env python3
from kit.sdk import book, json, main, policy, signal, subprocess, threading

from wire import question_id

APP = """
import json, sys, time
from tallyhall import Tallyhall, RefusedError
c = json.loads(sys.argv[1])
hall = Tallyhall(c["nodes"], network=c["network"], public_key=c["publicKey"], token=c["token"])
refused = []
for n in range(60):  # until a call has tried the slow way
    began = time.time()
    try:
        hall.ask("p-1", f"claim-{n}", {"berth": "north"})
        sys.exit("it was taken")
    except RefusedError as error:
        if error.for_good:
            refused.append(f"claim-{n}")
        why = str(error)
    if time.time() - began > 2.9:
        break
print(json.dumps([refused, why]))
"""


def trial(net, control):
    python = net.python()
    first = book.source("port").replace("incident: {began: began, within: 259200s}", "pays: every_time")
    net.publish(first)
    second = net.publish(first.replace("name: port\n", "name: port\nversion: 2\n").replace("args:\n", "args:\n  berth: {type: slug, default: all}\n"))
    net.create("port", [policy("p-1"), policy("p-2")])
    net.story("kessa", 55)
    args = {} if control else {"berth": "north"}

    def move(id):  # to the version that has the argument
        if not control:
            net.must("POST", f"/v1/contracts/{id}/moves", {"template": second}, key="move-" + id)

    # A: the way to one node is slow. A claim is refused for good, and its late copy is taken.
    clear = threading.Event()
    slow = net.serve(lambda *request: clear.wait() and net.relay(3, *request))
    refused, why = json.loads(subprocess.check_output([python, "-c", APP, net.config(net.urls[:3] + [slow])], timeout=120))
    print("refused for good:", *refused, "-", why)
    move("p-1")
    again = net.ask("p-1", "claim-again", args)
    clear.set()
    net.ended(again)
    taken = {key: net.ended(question_id("acme", key))["paid"] for key in refused if net.call(0, "GET", "/v1/questions/" + question_id("acme", key))[0] == 200}
    print("p-1 has paid", net.must("GET", "/v1/contracts/p-1")["state"]["total"], "and the application has one acknowledged claim, of 1000")

    # B: one node is paused for a moment. A claim is acknowledged, and is sent again to that node.
    net.nodes[3].send_signal(signal.SIGSTOP)
    move("p-2")
    id = net.ask("p-2", "claim-b", args)
    threading.Timer(1, net.nodes[3].send_signal, [signal.SIGCONT]).start()
    status, reply = net.call(3, "POST", "/v1/contracts/p-2/questions", {"args": args}, key="claim-b")
    print("claim-b got 202, and then", status, reply.get("detail", ""), "- it paid", net.ended(id)["paid"])
    return taken or 400 <= status <= 422, f"refused for good, and then paid: {taken}; an acknowledged claim that was sent again got {status}"


main(trial)
