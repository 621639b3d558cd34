#!/usr/bin/env python3
import os
import sys

try:
    from kit.sdk import Net, contextlib, main, policy, secrets, subprocess, threading, time
except Exception as error:
    print("HARNESS FAILED:", error)
    sys.exit(2)

# Node 0 may open 1,024 files. One application has eight webhooks there, whose receiver hangs, and sends large batches. In the control it has one, whose receiver answers.
import resource

N = 1000
plain_start = Net.start


def start(net, v):
    if v:
        return plain_start(net, v)
    with open(net.home(v, "node.log"), "ab") as log:
        net.nodes[v] = net.spawn("sh", "-c", 'ulimit -n 1024 && exec "$@"', "sh", net.binary, "node", "--dir", net.home(v), env=net.env(v), stdin=subprocess.DEVNULL, stdout=log, stderr=log)


def trial(net, control):
    net.publish("port_shared")
    net.story("kessa", 55)
    net.create("port_shared", [policy(f"p-{n}") for n in range(N)])
    url = net.serve(lambda *_: time.sleep(0 if control else 30) or (200, {}, b""))
    for n in range(1 if control else 8):
        net.must("POST", "/v1/webhooks", {"name": f"hook-{n}", "url": url, "secret": "whsec_" + "A" * 32})
    began, most, turn = time.time(), 0, 0
    while time.time() < began + 45 and net.nodes[0].poll() is None:
        turn += 1
        rows = [{"contract": f"p-{(250 * turn + n) % N}", "key": f"{turn}-{n}", "args": {}, "metadata": {"note": secrets.token_hex(450)}} for n in range(250)]
        net.must("POST", "/v1/questions", {"questions": rows}, v=1)
        with contextlib.suppress(OSError):
            most = max(most, len(os.listdir(f"/proc/{net.nodes[0].pid}/fd")))
        time.sleep(1.5)
    code = net.nodes[0].poll()
    print(open(net.home(0, "node.log")).read()[-700:].replace(net.dir + "/", ""))
    return code is not None, f"after {turn} batches node 0 had up to {most} open files, and " + ("still runs" if code is None else f"has exited with code {code}")


resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
threading.stack_size(256 << 10)
Net.start = start
main(trial)
