#!/usr/bin/env python3
import sys

try:
    from kit.read import CONTROL, article, check, finish, read
except ImportError as why:
    print("HARNESS FAILED:", why)
    sys.exit(2)

old = "" if CONTROL else '<!-- <meta http-equiv="Content-Type" content="text/html; charset=iso-8859-1"> -->'
words = "The low at Málaga was −12 °C, the weather office said on Monday."
got = read("frost.html", article("Frost on the coast", words).replace("<meta charset", old + "<meta charset"))
check(words in (got.get("text") or ""), words, got.get("error") or got.get("text"))
finish()
