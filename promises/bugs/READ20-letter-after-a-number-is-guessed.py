#!/usr/bin/env python3
import sys

try:
    from kit.read import CONTROL, answered, check, finish, told, try_case
except ImportError as why:
    print("HARNESS FAILED:", why)
    sys.exit(2)

TEMPLATE = """
name: reading
params: {file: url}
sources:
  - data: params.file
    format: csv
    select: $[*]
    row: {value: {type: number, unit: %s}}
    answer: {value: "rows[0].value"}
quorum: authority
answer: {value: number}
equivalence: {value: {within: 0.1}}
award: "answer.value > 400.0 ? 5000 : 0"
pays: once
"""
CASES = [("kelvin", "280 K", 280), ("mm", "0.5K", None), ("dollars", "₹500", None), ("dollars", "450¢", 4.5)]
if CONTROL:
    CASES = [("kelvin", "280 kelvin", 280), ("mm", "0.5E", None), ("dollars", "¥500", None)]
for unit, cell, right in CASES:
    result = try_case(TEMPLATE % unit, {"file": "http://a.example/f.csv"}, {"a.example/f.csv": "day,value\n2026-01-05,%s\n" % cell})
    check(not answered(result) or result["opinions"][0]["answer"] == {"value": right}, "%r in %s gives %s" % (cell, unit, "%s or no answer" % right if right else "no answer"), told(result))
finish()
