#!/usr/bin/env python3
import sys

try:
    from kit.read import CONTROL, answered, award, check, finish, told, try_case
except ImportError as why:
    print("HARNESS FAILED:", why)
    sys.exit(2)

TEMPLATE = """
name: shocks
params: {file: url}
sources:
  - data: params.file
    format: csv
    select: $[*]
    row: {magnitude: {type: number, at: Magnitude, min: 0, max: 9.8}}
    where: row.magnitude >= 6.0
    silent: "false"
    answer: {shocks: size(rows)}
quorum: authority
answer: {shocks: int}
equivalence: {shocks: exact}
award: "answer.shocks > 0 ? 5000 : 0"
pays: once
"""
# The text format of FDSN, which seismic agencies share, has a "#" before its header.
header = ("" if CONTROL else "#") + "EventID|Time|Latitude|Longitude|Depth/km|MagType|Magnitude|EventLocationName\n"
strong = "xx01|2026-01-05T03:00:00|38.1|21.2|10.5|mw|6.8|Gulf of Tarn\n"
weak = "xx02|2026-01-04T09:00:00|38.2|21.3|12.5|ml|3.1|Kessa\n"


def ask(text):
    return try_case(TEMPLATE, {"file": "http://a.example/query.txt"}, {"a.example/query.txt": text})


result = ask(header + strong)
check(award(result) == 5000 or not CONTROL and not answered(result), "5000 for one shock of 6.8, or at worst no answer", told(result))
print("With two shocks in the file:", told(ask(header + strong + weak)))
finish()
