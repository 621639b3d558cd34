#!/usr/bin/env python3
import sys

try:
    from kit.read import CONTROL, award, check, finish, pdf, reads_hours, told, try_port
except ImportError as why:
    print("HARNESS FAILED:", why)
    sys.exit(2)

# A viewer shows only the first line. A draft figure is still in the file, out of sight.
top = "BT /F1 12 Tf 50 800 Td (The port of Tarn closed at 06:00 UTC on 5 January 2026, and is open again.) Tj ET\n"
old = "" if CONTROL else "BT /F1 12 Tf 50 760 Td (Hours closed: 53) Tj ET"
layer = dict(extra=["<< /Type /OCG /Name (Draft) >>"], catalog="/OCProperties << /OCGs [5 0 R] /D << /OFF [5 0 R] >> >>", resources="/Properties << /L1 5 0 R >>")
for name, file in [("on a layer that is off", pdf(top + "/OC /L1 BDC " + old + " EMC", **layer)), ("outside its clipping box", pdf(top + "q 300 300 50 20 re W n " + old + " Q"))]:
    result = try_port(file, reads_hours, kind="")
    check(not award(result), "nothing paid on words that are " + name, told(result))
finish()
