#!/usr/bin/env python3
import sys

try:
    from kit.read import CONTROL, answered, check, example, finish, json, read, told, try_case
except ImportError as why:
    print("HARNESS FAILED:", why)
    sys.exit(2)


# The strong shock is on the second page. Each first page says plainly that there is a second.
def quake(magnitude):
    return {"type": "Feature", "geometry": {"type": "Point", "coordinates": [21.2, 38.1, 10]}, "properties": {"mag": magnitude, "time": 1767600000000, "type": "earthquake", "status": "reviewed"}}


NEXT = "http://a.example/quakes.json?offset=2"
SIGNS = {
    "ArcGIS GeoJSON": {"properties": {"exceededTransferLimit": True}},
    "OGC API Features and STAC": {"numberMatched": 3, "numberReturned": 2, "links": [{"rel": "next", "href": NEXT}]},
    "api.weather.gov": {"pagination": {"next": NEXT}},
    "JSON:API with a link object": {"links": {"next": {"href": NEXT}}},
}
if CONTROL:
    SIGNS = {"ArcGIS JSON": {"exceededTransferLimit": True}, "a next at the top": {"next": NEXT}}
terms = {"feed": "http://a.example/quakes.json", "tiers": [{"magnitude": 6, "payout": 5000}]}
for name, sign in SIGNS.items():
    feed = json.dumps({"type": "FeatureCollection", "features": [quake(4.1), quake(3.2)], **sign})
    result = try_case(example("earthquake_cover"), terms, {"a.example/quakes.json": feed})
    check(not answered(result), "no answer from the first page of " + name, told(result))
if not CONTROL:
    atom = '<feed xmlns="http://www.w3.org/2005/Atom"><link rel="next" href="%s"/><entry><title>Green</title></entry></feed>' % NEXT
    got = read("alerts.xml", atom, "--xpath", "//entry[title = 'Red']")
    check(bool(got.get("error") or got.get("cut")), 'an Atom feed with rel="next" is not whole under a selector', got.get("error") or got.get("text"))
finish()
