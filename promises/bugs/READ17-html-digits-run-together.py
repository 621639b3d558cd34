#!/usr/bin/env python3
import sys

try:
    from kit.read import CONTROL, article, award, check, finish, reads_hours, told, try_port
except ImportError as why:
    print("HARNESS FAILED:", why)
    sys.exit(2)

FORMS = {
    "a footnote's link": '31<a class="footnote" href="#note-2">2</a>',
    "a span that a style raises": '31<span style="vertical-align:super;font-size:70%">2</span>',
    "a fraction in a span": '31<span class="fraction">1/2</span>',
    "a fraction in MathML": "<math><mn>31</mn><mfrac><mn>1</mn><mn>2</mn></mfrac></math>",
    "a footnote before the figure": "<sup>2</sup>31",
}
if CONTROL:
    FORMS = {"a sup after the figure": "31<sup>2</sup>"}
style = "<style>.footnote{vertical-align:super;font-size:70%}.fraction{font-variant-numeric:diagonal-fractions}</style>"
for name, figure in FORMS.items():
    page = article(
        "Port of Tarn reopens",
        "The port of Tarn closed at 06:00 UTC on 5 January 2026, and is open again.",
        "The harbour office has now given its count for the gale. Hours closed: %s." % figure,
        head=style,
    )
    result = try_port(page, reads_hours)
    check(not award(result), "nothing paid for 31 hours, with " + name, told(result))
finish()
