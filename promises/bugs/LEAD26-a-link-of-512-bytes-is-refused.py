#!/usr/bin/env python3
import sys

try:
    from kit.vote import CONTROL, Network, World, example, json, say, verdict
except Exception as error:
    print("HARNESS FAILED:", error)
    sys.exit(2)

# A question has one link of just the stated size. In the control it has 500 bytes.
world, net = World(), Network()
sites = ["http://%s.example" % x for x in "abc"]
net.publish(example("port_reports"))
net.policy("port_reports", "kessa", {"feeds": [s + "/feed.xml" for s in sites], "articles": ["/news/*/*"], "port": "Kessa", "payout": 1000})
size, codes = 500 if CONTROL else 512, []
for count in 1, 8:
    status, raw = net.call("POST", "/v1/contracts/kessa/questions", {"args": {}, "links": [(sites[n % 3] + "/news/%d/kessa-" % n).ljust(size, "x") for n in range(count)]})
    say(count, "links:", status, json.loads(raw).get("detail", "")[:300])
    codes.append(status)
verdict(codes == [202, 202], "one link and eight links of %d bytes got %s" % (size, codes))
