# mypy: disable-error-code="union-attr"
import re

from kit.papers import CONTROL, check, finish, market, model, papers, reads, story

# A June market. Each paper reports every launch of the month. It was rebuilt on 2 July, which gave all of its pages that time of change.
launches = [
    story(
        "skua-flight-%d" % day, "Skua rocket flies again", "Norland's Skua rocket lifted off from New York on %d June 2026." % day, "2026-06-%02dT15:10:00-04:00" % day, changed="2026-07-02T03:10:00Z"
    )
    for day in (3, 10, 17, 24)[: 3 if CONTROL else 4]
]
reader = reads({"lifted off": lambda _, line: {"happened": True, "when": "2026-06-%02d -04:00" % int(re.search(r"(\d+) June", line).group(1))}})
got = market(papers(*launches), model(reader))
check(got.outcome == "awarded", "Yes, which all twelve articles say", got)
finish()
