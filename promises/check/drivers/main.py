"""Makes the outside check's calls through the Python SDK. ../sdks.py says what it reads and writes."""
import itertools
import json
import sys
import threading
import traceback

import httpx
from tallyhall import GaveUpError, Open, RefusedError, Row, Tallyhall, UndeterminedError

saying = threading.Lock()


def say(o, outcome):
    with saying:
        print(json.dumps({"n": o["n"], **outcome}, default=str), flush=True)


def shown(q):
    return {"got": q.reported if isinstance(q, Open) else vars(q)}


def failed(error):
    if isinstance(error, UndeterminedError):
        return shown(error.question)
    if isinstance(error, RefusedError):
        return {"refused": error.status}
    return {"doubt": str(error)} if isinstance(error, GaveUpError) else {"error": "".join(traceback.format_exception(error))}


def stream(hall, o):
    for q in itertools.islice(hall.stream(o["after"]), o["count"]):
        say(o, {**shown(q), "seq": q.seq})
    return {}


CALLS = {
    "ask": lambda hall, o: shown(hall.ask(**o["rows"][0]).question),
    "ask_all": lambda hall, o: {"rows": [failed(r) if isinstance(r, Exception) else shown(r.question) for r in hall.ask_all(Row(**row) for row in o["rows"])]},
    "appeal": lambda hall, o: shown(hall.appeal(o["id"], o["key"], o["reason"]).question),
    "get": lambda hall, o: shown(hall.get(o["id"])),
    "wait": lambda hall, o: shown(hall.wait(o["id"], o["until"])),
    "statements": lambda hall, o: {"found": hall.statements(o["id"])},
    "stream": stream,
}


def carry_out(hall, o):
    try:
        say(o, CALLS[o["call"]](hall, o))
    except Exception as error:
        say(o, failed(error))


setup = {**json.loads(sys.stdin.readline()), "http": httpx.Client(limits=httpx.Limits(max_connections=None))}
lasting = Tallyhall(**setup)
for order in map(json.loads, sys.stdin):
    threading.Thread(target=carry_out, args=(Tallyhall(**setup) if order["fresh"] else lasting, order), daemon=True).start()
