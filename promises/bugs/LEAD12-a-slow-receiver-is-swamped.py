#!/usr/bin/env python3
import sys

try:
    from kit.sdk import main, policy, threading, time, until
except Exception as error:
    print("HARNESS FAILED:", error)
    sys.exit(2)

# A receiver takes 100 ms an event, one at a time. In the control it takes 100 ms too, but has 16 workers.
import queue

N = 800


def trial(net, control):
    net.publish("port_shared")
    net.story("kessa", 55)
    net.create("port_shared", [policy(f"p-{n}") for n in range(N // 2)])
    line, got = queue.Queue(), []

    def work():
        while True:
            id, done = line.get()
            time.sleep(0.1)
            got.append(id), done.set()

    def receive(method, path, headers, body):
        line.put((headers["webhook-id"], done := threading.Event()))
        done.wait()
        return 200, {}, b""

    threading.stack_size(256 << 10)
    for _ in range(16 if control else 1):
        threading.Thread(target=work, daemon=True).start()
    net.must("POST", "/v1/webhooks", {"name": "books", "url": net.serve(receive), "secret": "whsec_" + "A" * 32, "types": ["question.final"]})
    for key in "storm", "again":  # two results on each of 400 policies
        net.must("POST", "/v1/contracts/p-0/sweeps", {"args": {}}, key=key)
    until("a first delivery", lambda: got)
    began = time.time()
    while len(set(got)) < N and time.time() < began + 2.5 * N / 10:
        time.sleep(10)
        print(f"{time.time() - began:4.0f} s: {len(set(got))} events in {len(got)} deliveries, and {line.qsize()} wait", flush=True)
    print(net.must("GET", "/v1/webhooks/books"))
    return len(set(got)) < N, f"the receiver needs {N // 10} s alone; after {time.time() - began:.0f} s it has {len(set(got))} of {N} events, from {len(got)} deliveries, and {line.qsize()} wait"


main(trial)
