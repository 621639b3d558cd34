#!/usr/bin/env python3
import sys

try:
    from kit.read import CONTROL, JSON, article, broken, check, completion, finish, json, serve
except ImportError as why:
    print("HARNESS FAILED:", why)
    sys.exit(2)

from kit.network import Network, time

TEMPLATE = """
name: closure
params: {page: url}
sources: params.page
quorum: authority
prompt: For how many hours was the port closed?
answer: {hours: {type: number, unit: hours}}
equivalence: {hours: {within: 2}}
award: "answer.hours > 48.0 ? 1000 : 0"
pays: once
patience: 10s
"""
# The provider will never take this request, since it alone is over the account's limit for a minute. OpenAI says so with 429.
TOO_LARGE = json.dumps({"error": {"type": "tokens", "code": "rate_limit_exceeded", "message": "Request too large for mock on tokens per min (TPM): Limit 6000, Requested 7900. Use fewer tokens."}})
refusals = []


def provider(method, path, headers, body):
    if len(body) > 24000:
        refusals.append(time.time())
        return 413 if CONTROL else 429, JSON, TOO_LARGE
    return completion({"answer": True})


page = article("Port reopens", "The port was closed for 53 hours.", *["Ship number %d waited at anchor until the wind had dropped." % n for n in range(480)])
site = serve(lambda method, path, *_: (200, {"Content-Type": "text/html"}, page) if path == "/notice" else (404, {}, ""))
network = Network(serve(provider) + "/v1")
network.policy(TEMPLATE, "tarn", {"page": site + "/notice"})
began = time.time()
done = network.call("ask", "tarn", "--key", "claim", "--wait", "final", "--timeout", "90s")
if not refusals:
    broken("the model was not asked: " + done.stdout + done.stderr)
check(
    done.returncode == 3 and "refused" in done.stdout + done.stderr,
    "undetermined soon after its patience of 10 s, since the model refused the page",
    "exit %d after %d s and %d refused calls: %s" % (done.returncode, time.time() - began, len(refusals), (done.stdout + done.stderr).strip()),
)
finish()
