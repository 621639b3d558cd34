#!/usr/bin/env python3
"""Keys are revoked, and used at once at other nodes. Then one node is cut off, a key is revoked, and is used there for 40 s. In the control each use comes 3 s later, and no node is cut off."""

from kit.old import BEGAN, CONTROL, HOST, LATEST, Network, PORT, World, article, closed, closure_terms, example, say, signal, sites_of, sleep, socket, threading, time, verdict

from concurrent.futures import ThreadPoolExecutor

cut, links = threading.Event(), []


def relay(port, to):
    def pump(a, b):
        try:
            while (data := a.recv(65536)) and not cut.is_set():
                b.sendall(data)
        except OSError:
            pass
        a.close(), b.close()

    def accept(server):
        while True:
            a = server.accept()[0]
            try:
                b = socket.create_connection((HOST, to))
            except OSError:
                a.close()
                continue
            for ends in (a, b), (b, a):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for ends in (a, b), (b, a):
                threading.Thread(target=pump, args=ends, daemon=True).start()

    threading.Thread(target=accept, args=[socket.create_server((HOST, port))], daemon=True).start()
    return "%s:%d" % (HOST, port)


ways = [relay(PORT + 20 + v, PORT + 5 + v) for v in range(4)]
world, net = World(), Network(more=lambda v: {"routes": {b: ways[b] for b in range(4) if b != v and 3 in (b, v)}})
net.publish(example("port_closure", appeal_window="1s"))
net.publish(example("port_closure", appeal_window="1h").replace("name: port_closure", "name: slow"))
for site in (sites := sites_of("x")):
    world.pages[site + LATEST] = article(closed(BEGAN, 55))
net.policy("port_closure", "p", closure_terms(sites))
net.policy("slow", "slow", closure_terms(sites))
net.wait(ended := net.ask("p", statement="My private words."))
net.wait(still_open := net.ask("slow"), "accepted")


def new_key():
    key, token = net.holder()
    net.ok("POST", "/v1/keys", {"public_key": key, "scopes": ["read"]})
    for v in range(4):
        net.ok("GET", "/v1/questions/" + ended, app=token + "_admin", node=v)
    return key, token + "_admin"


served = tries = 0
for _ in range(5 if CONTROL else 40):
    key, token = new_key()
    net.ok("DELETE", "/v1/keys/" + key, node=0)
    sleep(3 * CONTROL)
    with ThreadPoolExecutor(3) as pool:
        served += list(pool.map(lambda v: net.call("GET", "/v1/questions/" + ended, app=token, node=v, tries=1)[0], [1, 2, 3])).count(200)
    tries += 3
late = 0
for _ in range(0 if CONTROL else 5):  # The node is paused over the revocation.
    key, token = new_key()
    net.nodes[2].send_signal(signal.SIGSTOP)
    net.ok("DELETE", "/v1/keys/" + key, node=0)
    threading.Timer(0.2, net.nodes[2].send_signal, [signal.SIGCONT]).start()
    late += net.call("GET", "/v1/questions/" + ended, app=token, node=2, tries=1)[0] == 200
say("a node that had been paused for a moment served", late, "reads")
for name, id in ("an ended", ended), ("an open", still_open):
    times = []
    for _ in range(21):
        began = time.time()
        net.ok("GET", "/v1/questions/" + id, node=1)
        times.append(time.time() - began)
    say("a read of %s question takes %.0f ms" % (name, 1000 * sorted(times)[10]))

key, token = new_key()
if not CONTROL:
    cut.set()
sleep(2)
net.ok("DELETE", "/v1/keys/" + key, node=0)
say("erasure:", net.call("POST", "/v1/questions/%s/erasures" % ended, {}, node=0)[0])
sleep(40)
paths = ["/v1/questions/" + ended + more for more in ("", "/record", "/export", "/statements")] + [
    "/v1/events/page",
    "/v1/history",
    "/v1/overview",
    "/v1/search?q=p",
    "/v1/questions",
    "/v1/contracts/p",
    "/v1/contracts/p/history",
    "/v1/account",
    "/v1/webhooks",
    "/readyz",
]
with ThreadPoolExecutor(3) as pool:
    replies = dict(zip([p.replace(ended, "ID") for p in paths], pool.map(lambda p: net.call("GET", p, app=token, node=3, tries=1), paths)))
say({path: reply[0] for path, reply in replies.items()})
leaks = [path for path, (status, raw) in replies.items() if status == 200 and (ended.encode() in raw or b"private words" in raw)]
say("the erased statement is served:", any(b"private words" in raw for _, raw in replies.values()))
verdict(not leaks and not served and not late, "healthy nodes served %d of %d reads to a key just revoked; 40 s after a revocation, the last node served it %s" % (served, tries, leaks or "nothing"))
