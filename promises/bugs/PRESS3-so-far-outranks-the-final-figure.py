from kit.papers import CONTROL, check, finish, model, papers, port_reports, reads, story

# Each paper reports the closure while it lasts, and gives its whole length in a follow-up.
first = story("tarn-shut", "Gale shuts Tarn", "The Danish port of Tarn has been closed for 20 hours so far, since 06:00 on Monday 8 June.", "2026-06-09T02:10:00+02:00")
last_week = story("tarn-counts-cost", "Tarn counts the cost", "The port of Tarn was closed for 53 hours last week.", "2026-06-16T07:10:00+02:00")
provider = model(
    reads(
        {
            "20 hours so far": {"closed": True, "began": "2026-06-08T06:00+02:00", "hours": "at least 20"},
            "53 hours last week": {"closed": True, "began": "week of 2026-06-08", "hours": 53},
        }
    )
)
got = port_reports(papers(last_week) if CONTROL else papers(first, last_week), provider, "2026-06-08", network=True)
check(got.paid == 1000, "1000 for a closure of 53 hours in a week that is wholly covered", got)
finish()
