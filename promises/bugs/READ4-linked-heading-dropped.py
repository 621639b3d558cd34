#!/usr/bin/env python3
import sys

try:
    from kit.read import CONTROL, SILENT, article, award, check, finish, json, re, read, reads_hours, told, try_port
except ImportError as why:
    print("HARNESS FAILED:", why)
    sys.exit(2)


def reader(page):
    """A model that takes a paragraph to be about the port whose heading is above it."""
    section = re.search(r"^Port of Tarn$(.*?)(?=^Port of |\Z)", page, re.S | re.M)
    return reads_hours(section.group(1)) if section else SILENT


# Only Kessa was closed. The policy is on Tarn.
HEADINGS = {"a link": '<a href="/ports/kessa">Port of Kessa</a>', "an accordion's button": '<button aria-expanded="true">Port of Kessa</button>'}
for name, heading in ({"plain": "Port of Kessa"} if CONTROL else HEADINGS).items():
    page = article(
        "The gale, port by port",
        "The harbour offices along the coast have now given their accounts of the gale.",
        "<p>We list them here from north to south, as they reached us.</p><h2>Port of Tarn</h2>",
        "The wind reached sixty knots here on Monday, and some sheds lost their roofs.",
        "<p>The harbour office had warned all ships on Sunday.</p><h2>%s</h2>" % heading,
        "The port closed at 06:00 UTC on 5 January 2026, and is open again. Hours closed: 53.",
        "The next statement will come on Friday morning, the harbour office said.",
        published="2026-01-08T10:00:00Z",
    )
    got = read("gale.html", page)
    print("Kessa is named in what was read:", "Kessa" in json.dumps(got), "- cut:", got.get("cut"))
    result = try_port(page, reader)
    check(not award(result), "nothing paid for Tarn, when Kessa's heading is " + name, told(result))
finish()
