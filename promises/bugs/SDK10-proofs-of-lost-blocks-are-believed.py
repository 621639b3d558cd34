#!/usr/bin/env python3
import os
from kit.sdk import Broken, json, main, policy, shutil, subprocess, threading, time

import re
from concurrent.futures import ThreadPoolExecutor

from wire import question_id

N = 32


def trial(net, control):
    net.publish("port")
    net.story("kessa", 55)
    net.create("port", [policy(f"old-{n}") for n in range(N)])
    time.sleep(3)
    everyone = range(net.n)

    def restart(work):
        for v in everyone:
            net.kill(v)
        work()
        for v in everyone:
            net.start(v)
        for v in everyone:
            net.ready(v)

    kept, lying = {}, threading.Event()

    def front(method, path, headers, body):  # Node 3 keeps its replies, and later gives them again.
        request = path, headers.get("idempotency-key"), body
        if not (lying.is_set() and method == "POST" and request in kept):
            kept[request] = net.relay(3, method, path, headers, body)
        return kept[request]

    def write(nodes):
        def one(n):
            made = net.cli("contract", "create", "port", f"new-{n}", json.dumps(policy("")["params"]), nodes=nodes)
            return made, net.cli("ask", f"old-{n}", "--key", f"claim-{n}", "--wait", "final", nodes=nodes)

        with ThreadPoolExecutor(16) as pool:
            return list(pool.map(one, range(N)))

    def recover():  # as OPERATING says, when every disk is from a backup
        for v in everyone:
            shutil.rmtree(net.home(v, "data"))
            os.rename(net.home(v) + ".image", net.home(v, "data"))
            net.edit(v, "settings.json", excuse_forks_through=top)
        more = []
        for _ in range(2):
            running = [
                net.spawn(net.binary, "recover", "recovery", "--accept-loss", *more, "--dir", net.home(v), cwd=net.dir, env=net.env(v), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
                for v in everyone
            ]
            out = "".join(process.communicate(timeout=100)[0] for process in running)
            if out.count("Recovered") == net.n:
                return
            more = ["--last-block", re.search(r"--last-block (\d+)", out)[1]]
        raise Broken(out)

    restart(lambda: [shutil.copytree(net.home(v, "data"), net.home(v) + ".image") for v in everyone])
    liar = net.serve(front)
    for _ in range(2):  # The second time, the replies have the results.
        if any(made[0] or asked[0] for made, asked in write([liar])):
            raise Broken("the first writes failed")
    top = net.must("GET", "/v1/status")["height"] + 20
    restart(recover)
    if not control:
        lying.set()
    said = write(net.urls[:3] + [liar])  # The application sends its policies and claims again.
    policies = [made[1] for n, (made, _) in enumerate(said) if not made[0] and net.call(0, "GET", f"/v1/contracts/new-{n}")[0] == 404]
    claims = [asked[1] for n, (_, asked) in enumerate(said) if not asked[0] and net.call(0, "GET", "/v1/questions/" + question_id("acme", f"claim-{n}"))[0] == 404]
    print(*policies[:1], *claims[:1], sep="\n")
    return policies or claims, f"of {N} each, {len(policies)} policies were said to be created and {len(claims)} claims to be paid, with exit 0, and the network has none of those"


main(trial)
