#!/usr/bin/env python3
import sys

try:
    from kit.read import CONTROL, JSON, article, check, finish, read_at, serve
except ImportError as why:
    print("HARNESS FAILED:", why)
    sys.exit(2)


def api(method, path, headers, body):
    """Gives the type that the request likes best, as pygeoapi and Django REST framework do."""
    if path != "/items":
        return 404, {}, ""
    if not CONTROL and (headers["Accept"] or "").startswith("text/html"):
        return 200, {"Content-Type": "text/html", "Vary": "Accept"}, article("Items", "This page shows the items of the service to people with a browser.")
    return 200, {**JSON, "Vary": "Accept"}, '{"features": [{"mag": 6.8}]}'


got = read_at(serve(api) + "/items", "--jsonpath", "$.features[*].mag")
check(got.get("text") == "6.8", "6.8", got.get("error") or got.get("text"))
finish()
