#!/usr/bin/env python3
import sys

try:
    from kit.read import CONTROL, answered, award, check, finish, told, try_case
except ImportError as why:
    print("HARNESS FAILED:", why)
    sys.exit(2)

TEMPLATE = """
name: storm_in_a_box
params: {file: url, south: number, north: number, west: number, east: number}
sources:
  - data: params.file
    format: csv
    select: $[*]
    row:
      lat: {type: number, unit: degrees, min: -90, max: 90}
      lon: {type: number, unit: degrees, min: -180, max: 180}
      wind: {type: number, min: 0, max: 250}
    where: >-
      row.wind >= 96.0 && params.south <= row.lat && row.lat <= params.north &&
      params.west <= row.lon && row.lon <= params.east
    silent: "false"
    answer: {fixes: size(rows)}
quorum: authority
answer: {fixes: int}
equivalence: {fixes: exact}
award: "answer.fixes > 0 ? 5000 : 0"
pays: once
"""


def ask(place, **box):
    return try_case(TEMPLATE, {"file": "http://a.example/track.csv", **box}, {"a.example/track.csv": "lat,lon,wind\n%s,120\n" % place})


caribbean = "18.5,-86.5" if CONTROL else "18.5N,86.5W"
result = ask(caribbean, south=17, north=20, west=-88, east=-85)
check(award(result) == 5000 or not CONTROL and not answered(result), "5000 or no answer: the storm at 86.5W is in the insured box", told(result))
result = ask(caribbean, south=17, north=20, west=85, east=88)
check(not award(result), "nothing paid: a box in the Bay of Bengal is not hit by a storm at 86.5W", told(result))
result = ask("-18.5,121.5" if CONTROL else "18.5S,121.5E", south=17, north=20, west=120, east=123)
check(not award(result), "nothing paid: a box on Luzon is not hit by a storm at 18.5S", told(result))
finish()
