#!/usr/bin/env python3
import sys

try:
    from kit.read import CONTROL, answered, award, check, finish, told, try_case
except ImportError as why:
    print("HARNESS FAILED:", why)
    sys.exit(2)

TEMPLATE = """
name: wet_day
params: {file: url, day: date}
sources:
  - data: params.file
    format: csv
    select: $[?@.date == {{ params.day }}]
    row: {rain: {type: number, unit: mm, min: 0, max: 900}}
    answer: {millimetres: "sum(rows.map(r, r.rain))"}
quorum: authority
answer: {millimetres: number}
equivalence: {millimetres: {within: 0.1}}
award: "answer.millimetres >= 50.0 ? 5000 : 0"
pays: once
"""
readings = [("00", 1), ("06", 30), ("12", 40), ("18", 9)]
file = "date,rain\n" + "".join("2026-01-05%s,%d\n" % ("" if CONTROL else "T%s:00:00" % hour, rain) for hour, rain in readings)
result = try_case(TEMPLATE, {"file": "http://a.example/rain.csv", "day": "2026-01-05"}, {"a.example/rain.csv": file})
check(award(result) == 5000 or not CONTROL and not answered(result), "5000 for 80 mm on 5 January, or no answer", told(result))
finish()
