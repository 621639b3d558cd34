#!/usr/bin/env python3
import os

from kit.sdk import Broken, book, main, policy, subprocess

HERE = os.path.dirname(os.path.abspath(__file__))


def trial(net, control):
    program = net.go(os.path.join(HERE, "SDK5-app.go"))
    net.publish(book.source("port").replace("appeal_window: 4s", "appeal_window: 1h"))
    net.create("port", [policy(f"p-{n}", public=True) for n in range(24)])
    net.story("kessa", 55)
    net.tell({"web": {str(v): "slow" for v in range(4)}})  # three seconds a page

    def lie(method, path, headers, body):  # It answers a wait at once, with a true proof of how the question stands.
        if "?wait=" in path and not control:  # The policies are public only so that this front, like a node, needs no credentials.
            path, headers = path.partition("?")[0], {"tallyhall-challenge": headers.get("tallyhall-challenge", "")}
        return net.relay(3, method, path, headers, body)

    done = subprocess.run([program, net.config(net.urls[:3] + [net.serve(lie)])], capture_output=True, text=True, timeout=200)
    lines = done.stdout.splitlines()
    if done.returncode or len(lines) != 48:
        raise Broken(done.stdout + done.stderr)
    wrong = [line for line in lines if line.startswith("WRONG")]
    print((wrong or lines)[0], (wrong or lines)[-1], sep="\n")
    return wrong, f"{len(wrong)} of 48 waits showed a window for appeals as closed, which had an hour to run"


main(trial)
