#!/usr/bin/env python3
import sys

try:
    from kit.vote import CONTROL, DAY, Network, SILENT, T0, World, article, brief, iso, re, say, verdict
except Exception as error:
    print("HARNESS FAILED:", error)
    sys.exit(2)

# A page shows a high of minus 12. The bracket of 12 to 13 must not pay. In the control the minus is a plain character.
FORMS = {"a style's ::before": '<span class="neg">12</span>', "an image's alt": '<img src="/m.gif" alt="-">12', "U+F02D in the Symbol font": '<font face="Symbol">&#xF02D;</font>12'}
if CONTROL:
    FORMS = {"a hyphen": "-12", "U+2212": "&minus;12"}
world, net, day = World(), Network(), iso(T0 - 5 * DAY)[:10]


def reads(reader, page):
    m = re.search(r"The high was ([-\u2212\uf02d]?) ?(\d+) degrees", page)
    return {"answer": {"degrees": int(m[2]) * (-1 if m[1] else 1)}, "quote": m[0]} if m else SILENT


world.reads = reads
net.publish(re.search(r"```yaml\n(name: daily_high\n.*?)```", open("docs/RECIPES.md").read(), re.S)[1] + "patience: 15s\n")
asked = {}
for i, (name, figure) in enumerate(FORMS.items()):
    status, headers, html = article("Tarn, %s. The high was %s degrees Fahrenheit." % (day, figure), title="Daily climate report")
    world.pages[url := "http://weather.example/day/%d" % i] = status, headers, html.replace("</head>", '<style>.neg::before{content:"-"}</style></head>')
    net.policy("daily_high", "p%d" % i, {"page": url, "station": "Tarn", "day": day, "zone": "UTC", "low": 12, "high": 13})
    asked[name] = net.ask("p%d" % i)
ended = {name: net.wait(id) for name, id in asked.items()}
for name, q in ended.items():
    say(name, brief(q))
say("models were shown:", sorted({(c[2][-12:], (re.search(r"The high was .*? degrees", c[3]) or [""])[0]) for c in world.calls}))
paid = [name for name, q in ended.items() if q["paid"]]
verdict(not paid, "a high of minus 12 paid the bracket of 12 to 13 for %d of %d ways to write it: %s" % (len(paid), len(ended), ", ".join(paid)))
