#!/usr/bin/env python3
import sys

try:
    from kit.read import CONTROL, award, check, finish, told, try_case
except ImportError as why:
    print("HARNESS FAILED:", why)
    sys.exit(2)

TEMPLATE = """
name: smog
params: {file: url}
sources:
  - data: params.file
    format: csv
    select: $[*]
    row: {day: date, dust: {type: number, at: "%s", min: 0, max: 2000}}
    answer: {dust: "rows[0].dust"}
quorum: authority
answer: {dust: number}
equivalence: {dust: {within: 1}}
award: "answer.dust > 150.0 ? 5000 : 0"
pays: once
"""
name = "PM10" if CONTROL else "PM2.5"
result = try_case(TEMPLATE % name, {"file": "http://a.example/air.csv"}, {"a.example/air.csv": "day,%s\n2026-01-05,212\n" % name})
check(award(result) == 5000, "5000, from the column " + name, told(result))
finish()
