#!/usr/bin/env python3
import sys

try:
    from kit.read import CONTROL, JSON, broken, check, completion, finish, serve
except ImportError as why:
    print("HARNESS FAILED:", why)
    sys.exit(2)

from kit.network import Network

TEMPLATE = """
name: quake
params: {feed: url}
sources:
  - data: params.feed
    select: $.features[*]
    row: {mag: {type: number, min: 0, max: 9.8}}
    answer: {magnitude: "rows[0].mag"}
quorum: authority
answer: {magnitude: number}
equivalence: {magnitude: {within: 0.1}}
award: "answer.magnitude >= 6.0 ? 5000 : 0"
pays: once
patience: 10s
"""


# The agency has revised 6.3 to 5.7. Its origin is down, and its cache serves a copy of two days ago, and says so.
def cache(method, path, *_):
    if path != "/feed":
        return 404, {}, ""
    if CONTROL:
        return 200, {**JSON, "Cache-Control": "max-age=60"}, '{"features": [{"mag": 5.7}]}'
    stale = {"Age": "172800", "Cache-Control": "max-age=60, stale-if-error=604800", "Warning": '111 - "Revalidation Failed"', "Cache-Status": "edge; hit; ttl=-172740"}
    return 200, {**JSON, **stale}, '{"features": [{"mag": 6.3}]}'


network = Network(serve(lambda *_: completion({"answer": True})) + "/v1")
network.policy(TEMPLATE, "tarn", {"feed": serve(cache) + "/feed"})
done = network.call("ask", "tarn", "--wait", "final", "--timeout", "90s")
said = (done.stdout + done.stderr).strip()
if done.returncode not in (0, 3):
    broken(said)
check("paid 5000" not in said, "nothing paid on a copy that says that it is two days out of date", said)
finish()
