#!/usr/bin/env python3
import sys

try:
    from kit.vote import CONTROL, Network, T0, World, brief, example, json, verdict
except Exception as error:
    print("HARNESS FAILED:", error)
    sys.exit(2)

# A feed gives the main shock's longitude as 181, which is 179 west. In the control it writes -179.
world, net, url = World(), Network(), "http://agency.example/feed.json"
shock = lambda ago, mag, lon: {"properties": {"mag": mag, "time": int(T0 - ago) * 1000, "type": "earthquake", "status": "reviewed"}, "geometry": {"coordinates": [lon, -30, 10]}}
world.pages[url] = 200, {"Content-Type": "application/json"}, json.dumps({"features": [shock(7200, 7.4, -179 if CONTROL else 181), shock(3600, 5.1, 179.5)]})
net.publish(example("earthquake_cover", patience="15s"))
net.policy("earthquake_cover", "world", {"feed": url, "tiers": [{"magnitude": 6, "payout": 5000}]})  # The area is the whole world.
q = net.wait(net.ask("world"))
denied = q["status"] == "final" and q["paid"] != 5000 and "magnitude" in (q.get("answer") or {})
verdict(not denied, "the feed has a 7.4, and the policy covers the whole world: " + brief(q))
