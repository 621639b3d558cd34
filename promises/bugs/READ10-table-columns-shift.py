#!/usr/bin/env python3
import sys

try:
    from kit.read import CONTROL, answered, article, award, check, finish, read, reads_high, told, try_high
except ImportError as why:
    print("HARNESS FAILED:", why)
    sys.exit(2)


# A browser shows a low of 55 and a high of 71 on 5 January, in each of these tables.
def table(head, *rows):
    return "<table><thead><tr>%s</tr></thead><tbody>%s</tbody></table>" % (head, "".join("<tr>%s</tr>" % row for row in rows))


HEAD, DAY = "<th>Date</th><th>Low</th><th>High</th>", "<td>2026-01-05</td><td>55</td><td>71</td>"
TABLES = {
    "a cell that is hidden under a rowspan": table(
        "<th>Station</th>" + HEAD, '<td rowspan="2">Tarn</td><td>2026-01-04</td><td>50</td><td>68</td>', ("" if CONTROL else '<td style="display:none">Tarn</td>') + DAY
    ),
    "a hidden key to sort by": table(HEAD, ("" if CONTROL else '<td style="display:none">20458</td>') + DAY),
    "a rowspan that the end of <thead> stops": table(HEAD if CONTROL else HEAD.replace("<th>", '<th rowspan="2">', 1), DAY),
}
for name, markup in TABLES.items():
    page = article("Daily readings at Tarn", "These are the daily readings at the station of Tarn, in degrees Fahrenheit.", markup)
    print("read as:", (read("daily.html", page).get("text") or "").split("\n")[2:])
    result = try_high(page, reads_high)
    check(award(result) == 0 or not CONTROL and not answered(result), "the bracket of 54 to 55 loses, with " + name, told(result))
finish()
