#!/usr/bin/env python3
import sys

try:
    from kit.read import CONTROL, article, check, finish, read_at, serve
except ImportError as why:
    print("HARNESS FAILED:", why)
    sys.exit(2)

import gzip

words = "The port was closed for 53 hours, the harbour office said on Monday."
body = gzip.compress(article("Port reopens", words).encode()) + (b"" if CONTROL else b"\n")
site = serve(lambda method, path, *_: (200, {"Content-Type": "text/html", "Content-Encoding": "gzip"}, body) if path == "/notice" else (404, {}, ""))
got = read_at(site + "/notice")
check(words in (got.get("text") or ""), words, got.get("error") or got.get("text"))
finish()
