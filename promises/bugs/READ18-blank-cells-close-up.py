#!/usr/bin/env python3
import sys

try:
    from kit.read import CONTROL, answered, article, award, check, finish, pdf, read, reads_high, told, try_high
except ImportError as why:
    print("HARNESS FAILED:", why)
    sys.exit(2)

# On 5 January the cell for rain is blank. The high was 71, and the low 55.
rows = [("Date", "Rain", "High", "Low"), ("2026-01-04", "12", "68", "50"), ("2026-01-05", "0" if CONTROL else "", "71", "55")]
INTRO = "These are the daily readings at the station of Tarn, in degrees Fahrenheit."
page = article("Daily readings at Tarn", INTRO, "<pre>%s</pre>" % "\n".join("%-10s  %4s  %4s  %4s" % row for row in rows))
cells = "".join("BT /F1 12 Tf %d %d Td (%s) Tj ET\n" % (50 + 100 * x, 760 - 16 * y, cell) for y, row in enumerate(rows) for x, cell in enumerate(row) if cell)
file = pdf("BT /F1 12 Tf 50 800 Td (%s) Tj ET\n" % INTRO + cells)
for name, content, kind in [("a <pre> block", page, "html"), ("a PDF", file, "")]:
    print("read as:", repr(read("daily." + (kind or "pdf"), content).get("text")))
    result = try_high(content, reads_high, kind)
    check(award(result) == 0 or not CONTROL and not answered(result), "the bracket of 54 to 55 loses, since the high in %s is 71" % name, told(result))
finish()
