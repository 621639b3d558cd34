#!/usr/bin/env python3
import sys

try:
    from kit.read import CONTROL, article, broken, check, finish, json, read_at, serve
except ImportError as why:
    print("HARNESS FAILED:", why)
    sys.exit(2)

stub = article("Notice", "This notice has a new place on our website, and you are being taken there.", head='<meta http-equiv="refresh" content="0; url=/new">' if CONTROL else "")
words = "The port was closed for 53 hours, the harbour office said on Monday."
HTML = {"Content-Type": "text/html"}
pages = {"/notice": (200, HTML if CONTROL else {**HTML, "Refresh": "0; url=/new"}, stub), "/new": (200, HTML, article("Port reopens", words))}
got = read_at(serve(lambda method, path, *_: pages.get(path, (404, {}, ""))) + "/notice")
if got.get("usage"):
    broken(got["error"])
check(bool(got.get("error") or got.get("cut")) or words in json.dumps(got), "the new page, or a page that is unavailable or cut", got.get("error") or got)
finish()
