#!/usr/bin/env python3
import sys

try:
    from kit.read import CONTROL, answered, award, check, finish, pdf, read, reads_hours, told, try_port
except ImportError as why:
    print("HARNESS FAILED:", why)
    sys.exit(2)

# The page shows "Hours closed: 31" and then a small, raised 2, which points to a footnote.
mark = "" if CONTROL else "BT /F1 7 Tf 140.1 764.5 Td (2) Tj ET\n"
file = pdf(
    "BT /F1 12 Tf 50 800 Td (The port of Tarn closed at 06:00 UTC on 5 January 2026, and is open again.) Tj ET\n"
    "BT /F1 12 Tf 50 760 Td (Hours closed: 31) Tj ET\n" + mark + "BT /F1 8 Tf 50 100 Td (2  By the log of the harbour office.) Tj ET"
)
print("read as:", repr(read("notice.pdf", file).get("text")))
result = try_port(file, reads_hours, kind="")
check(award(result) == 0 or not CONTROL and not answered(result), "nothing paid for 31 hours, on a threshold of 48", told(result))
finish()
