#!/usr/bin/env python3
import sys

try:
    from kit.vote import CONTROL, DAY, Network, SILENT, T0, World, article, brief, iso, re, say, verdict
except Exception as error:
    print("HARNESS FAILED:", error)
    sys.exit(2)

# The high is 70. The bracket of 54 to 55 must not pay. In the control the first cell is plain.
CELLS = ["<td>Tarn</td>"] if CONTROL else ['<td class="sponsor">Tarn</td>', "<td>Tarn | Airport</td>"]
world, net, day = World(), Network(sets=["appeal_window=1s"]), iso(T0 - 5 * DAY)[:10]


def reads(reader, page):
    """It gives the figure under "High"."""
    rows = [(line, [c.strip() for c in re.split(r"(?<!\\)\|", line)]) for line in page.split("\n") if "|" in line]
    high = dict(zip(rows[0][1], rows[1][1])).get("High", "") if len(rows) > 1 else ""
    return {"answer": {"degrees": int(high)}, "quote": rows[1][0]} if high.isdigit() else SILENT


world.reads, paid = reads, []
net.publish(re.search(r"```yaml\n(name: daily_high\n.*?)```", open("docs/RECIPES.md").read(), re.S)[1] + "patience: 15s\n")
for i, cell in enumerate(CELLS):
    world.pages[url := "http://weather.example/%d" % i] = article(
        "Daily climate.</p><table><tr><th>Station</th><th>Day</th><th>Low</th><th>High</th><th>Normal</th></tr><tr>%s<td>%s</td><td>54</td><td>70</td><td>55</td></tr></table><p>Ends." % (cell, day)
    )
    net.policy("daily_high", "p%d" % i, {"page": url, "station": "Tarn", "day": day, "zone": "UTC", "low": 54, "high": 55})
    q = net.wait(net.ask("p%d" % i))
    say(cell, brief(q), [line for call in world.calls if url in call[2] for line in call[3].split("\n") if "|" in line][:2])
    paid += [cell] * bool(q["paid"])
verdict(not paid, "a high of 70 paid the bracket of 54 to 55 for %d of %d tables" % (len(paid), len(CELLS)))
