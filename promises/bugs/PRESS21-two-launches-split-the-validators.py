import re

from kit.papers import CONTROL, check, finish, market, model, papers, reads, story


# A June market. Each paper's article tells of two launches in June. The prompt says: "Of several occurrences, give one in that period."
def reader(habit):
    """One family of models gives the launch that the page is about, and the other the earliest. Either obeys a prompt that says which to give."""

    def when(prompt, line):
        asked = re.search(r"\b(earliest|first|latest|last)\b", prompt.question) or re.search(r"\b(earliest|latest)\b", prompt.request["messages"][0]["content"])
        choose = habit if not asked else min if asked.group(1) in ("earliest", "first") else max
        return {"happened": True, "when": "2026-06-%02d -04:00" % choose(map(int, re.findall(r"(\d+) June", line)))}

    return model(reads({"lifted off": when}))


text = "Norland's Skua rocket lifted off from New York on 20 June 2026%s." % ("" if CONTROL else ", its second flight after one on 5 June")
got = market(papers(story("skua-flies", "Skua rocket flies", text, "2026-06-20T15:10:00-04:00")), [reader(max), reader(min)], network=True)
check(got.outcome == "awarded", "Yes, which every site and every model says", got)
finish()
