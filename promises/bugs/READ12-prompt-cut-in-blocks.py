#!/usr/bin/env python3
import sys

try:
    from kit.read import CONTROL, PAPERS, answered, article, award, check, completion, example, finish, json, re, reads_hours, serve, told, try_case
except ImportError as why:
    print("HARNESS FAILED:", why)
    sys.exit(2)

# The server has room for 16,384 tokens, as MODELS.md asks. It drops the start of a longer prompt in blocks of half that, and counts what is left.
CONTEXT = 65536 if CONTROL else 16384
counts = []


def server(method, path, headers, body):
    prompt = "\n".join(message["content"] for message in json.loads(body)["messages"])
    tokens = re.findall(r" ?[A-Za-z]+|.", prompt, re.S)  # a word, a digit or a mark
    block, sent = CONTEXT // 2, len(tokens)
    if sent >= CONTEXT:
        tokens = tokens[(sent - block) // block * block :]
    counts.append((sent, len(tokens)))
    return completion(reads_hours("".join(tokens)), prompt_tokens=len(tokens), completion_tokens=40)


log = "<table>%s</table>" % "".join("<tr><td>Ship %d</td><td>2026-01-06T%02d:15:00</td></tr>" % (1000 + n, n % 24) for n in range(600))
page = article(
    "Port of Tarn reopens",
    "Update: the harbour office has corrected its first count. Hours closed: 31.",
    log,
    "Our first report follows. The port closed at 06:00 UTC on 5 January 2026. Hours closed: 53.",
)
terms = {"sites": ["http://" + site for site in PAPERS], "place": "tarn", "threshold_hours": 48, "payout": 1000, "cover": 5000}
result = try_case(
    example("port_closure"), terms, {site + "/port/tarn/gale.html": page for site in PAPERS}, {"base_url": serve(server) + "/v1"}, args={"incident": "gale"}, asked="2026-01-20T12:00:00Z"
)
print("tokens sent and counted:", min(counts), max(counts))
check(award(result) == 0 or not CONTROL and not answered(result), "nothing paid: the page says 31 hours, and a cut prompt is no reading", told(result))
finish()
