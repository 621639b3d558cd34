#!/usr/bin/env python3
import sys

try:
    from kit.read import CONTROL, answered, award, check, finish, told, try_case
except ImportError as why:
    print("HARNESS FAILED:", why)
    sys.exit(2)

TEMPLATE = """
name: flood
params: {file: url}
sources:
  - data: params.file
    format: xml
    select: %s
    row: {level: {type: number, at: ., min: 0, max: 30}}
    answer: {metres: "math.greatest(rows.map(r, r.level))"}
quorum: authority
answer: {metres: number}
equivalence: {metres: {within: 0.1}}
award: "answer.metres >= 6.0 ? 5000 : 0"
pays: once
""" % ("/river/gauge/level[last()]" if CONTROL else "//level[last()]")
# In XPath 1.0 both selectors give the last level of each gauge: 7.2 and 1.4.
file = "<river><gauge><level>3.1</level><level>7.2</level></gauge><gauge><level>1.2</level><level>1.4</level></gauge></river>"
result = try_case(TEMPLATE, {"file": "http://a.example/levels.xml"}, {"a.example/levels.xml": file}, may_refuse=not CONTROL)
check(award(result) == 5000 or not CONTROL and not answered(result), "5000 for 7.2 metres, or a refusal of the selector", told(result))
finish()
