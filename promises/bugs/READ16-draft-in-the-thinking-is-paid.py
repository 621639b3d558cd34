#!/usr/bin/env python3
import sys

try:
    from kit.read import CONTROL, article, award, check, finish, json, told, try_port
except ImportError as why:
    print("HARNESS FAILED:", why)
    sys.exit(2)

forecast = "The port may close at 06:00 UTC on 5 January 2026, for as long as 53 hours."
draft = json.dumps({"answer": {"closed": True, "began": "2026-01-05T06:00:00Z", "hours": 53, "summary": ""}, "quote": forecast})
thought = draft + "\nNo, that is only a forecast.</think>"
# The server's chat template has opened the thinking, so no reply has <think>. Each reply's true answer is "not_reported".
REPLIES = {"an empty </think> first": "</think>Perhaps " + thought + "not_reported", "thinking that begins with its draft": thought + "not_reported"}
if CONTROL:
    REPLIES = {"plain thinking": "Perhaps " + thought + "not_reported"}
for name, reply in REPLIES.items():
    result = try_port(article("Gale on its way", forecast), lambda page: reply)
    check(not award(result), "nothing paid on a draft that the model gave up, with " + name, told(result))
finish()
