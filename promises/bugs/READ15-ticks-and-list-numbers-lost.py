#!/usr/bin/env python3
import sys

try:
    from kit.read import CONTROL, article, broken, check, finish, read
except ImportError as why:
    print("HARNESS FAILED:", why)
    sys.exit(2)


# The two pages of each pair say opposite things in a browser. They must not be read alike, unless they are marked cut.
def boxes(closed):
    tick = (lambda on: "[x]" if on else "[ ]") if CONTROL else (lambda on: '<input type="checkbox" disabled%s>' % (" checked" if on else ""))
    return "<ul><li>%s The port was closed for over 48 hours</li><li>%s The pilots stayed on duty</li></ul>" % (tick(closed), tick(not closed))


def ranking(is_countdown):
    teams = ["Tarn Rovers", "Kessa United", "Orvik Town"]
    if CONTROL:
        return "<ol>%s</ol>" % "".join("<li>%s</li>" % t for t in (teams[::-1] if is_countdown else teams))
    return "<ol%s>%s</ol>" % (" reversed" if is_countdown else "", "".join("<li>%s</li>" % t for t in teams))


def icons(closed):
    icon = '<img src="i.png" alt="%s">' if CONTROL else '<svg role="img" aria-label="%s"><path d="M0 0L9 9"/></svg>'
    return "<table><tr><th>Port</th><th>Closed</th></tr><tr><td>Tarn</td><td>%s</td></tr></table>" % (icon % ("yes" if closed else "no"))


for name, make in [("a ticked and an empty box", boxes), ("a countdown and a list from 1", ranking), ("an icon for yes and one for no", icons)]:
    one, other = (
        read("page.html", article("Notice", "The office has now published its findings for the week.", make(side), "The next statement will come on Friday morning, the office said."))
        for side in (True, False)
    )
    if one.get("usage"):
        broken(one["error"])
    check(one != other or bool(one.get("cut") or one.get("error")), name + " are told apart", "%r and %r" % (one.get("text"), other.get("text")))
finish()
