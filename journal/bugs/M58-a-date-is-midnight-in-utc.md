# M58: an incident that is known by its date is taken to begin at 00:00 UTC

**Fixed, with a limit.**

**Found by** an independent tester of other fixes, on a lead from a tester of the core.

**How it showed.** Under a template whose `began` is a `date`, as in `inspection_score`, an incident later on the day of a purchase was outside the cover, and one later on the day of a cancellation was paid.
In Sydney, an incident at 08:00 was paid under a cover that began at 10:00. Each happened every time. With a `time` field all were right.

**Cause.** A date has no hour and no zone, and the ruling took its start in UTC.

**Fix.** `incident.zone` names a param, which cannot be amended. A date begins when that day does in that zone (`Case.start`). That is never after the incident truly began, so nobody can see one and then buy, amend or cancel.
Cover that runs from one local midnight to another is ruled rightly. Incidents are still told apart by their dates alone, so a change of the clocks makes no week longer.
A template with such a date and no zone cannot be published. It still parses, so that old results can be read.

**Tests.** `TestAnIncidentThatIsKnownByItsDateIsNotCoveredAfterward` now gives its zone, and is no longer marked. Beside it are `TestADayBeginsInThePolicysZone`,
and in `internal/hall`, `TestAnOwnerCannotEscapeAnIncidentThatIsKnownByItsDate` and `TestATemplateThatDatesIncidentsByTheDayNeedsAZone`.

**Cost.** Such templates and their policies need one more param. A question on one reads the shelf three times for each period that has ended, where it read once.

**Left.** If the cover changes in the course of a day, an incident later on that day gets the terms from before. `TestAnIncidentLaterOnTheDayOfAChangeHasTheNewTerms` is expected to fail.
No rule can mend that: incidents at 09:00 and at 15:00 give the same answer, and a change at noon parts them. Each other rule lets one side act on what it has seen.
By the day's end, a buyer is paid for this morning's incident. By the least award of the day, an owner escapes it by cancelling.

## A moment in UTC, west of Greenwich

An independent tester showed that the fix had broken this. An inspection at 18:00 on the 17th in Los Angeles was given as `2026-12-18T02:00:00Z`, or by a feed in seconds. That was cut to the 18th, which began there six hours later.
A cover that began at 21:00 paid, and one that ended then did not.

**Fix.** A seat dates a moment in the policy's zone (`shape.dateIn`), whether a model gives it, or a field of a row that the mapping's beginning reads. A time with no offset keeps its day.
The prompt ends by naming the zone, and the zone is part of the subject. A watch also compared a date with the cover's end in UTC, and so could slow down too soon east of Greenwich. It now allows for any zone.

**Tests.** `TestAModelsMomentIsDatedInThePolicysZone`, `TestAFeedsMomentIsDatedInThePolicysZone` and `TestAWatchKeepsItsPaceForAnIncidentOnTheLastDayOfCover`.

**Cost.** Policies in different zones share no hearing, watch or sweep. A feed that writes a plain day as midnight in UTC is dated a day early in the west: that cannot be told from a true moment, and the guide says what to do.
A model that ignores the zone and cuts the moment itself is a model that misreads. No real model was tried.

**Left.** A `time` that is given as a bare day is 00:00 UTC, as it always was, and a model is told to give noon. Either may be after the incident began. Such a template has no zone, and to refuse the day would leave
true claims unpaid that are far from any change. `TestATimeThatIsGivenAsADayIsNotCoveredAfterward` is expected to fail.

An independent tester showed the last cost on real nodes, with a model that repeats a page's `2026-12-17T00:00:00Z`. In Los Angeles, `inspection_score` paid after the cover had ended, and denied a claim on its first day. Those bytes cannot be told from a true moment. No test shows it.

## How it ended

Cover that goes by days changes only at local midnight: `TestCoverThatGoesByDaysChangesOnlyAtMidnight`. A `time` that a page gives only as a day is a span.
The limit: an incident at 09:00 and one at 15:00 then give every validator the same page, and need different answers across a change at noon. Nothing is paid: `TestATimeThatIsGivenAsADayIsNotCoveredAfterward`. See [one ruling](../one-ruling.md).

A stamp of midnight is now a span that holds both its meanings, for a model's `date` or `time` and for a feed's `date`. A feed is mapped both ways, and is unclear if more than the beginning differs.
The limit: an inspection at 16:00 on the 16th in Los Angeles, and one on the 17th that is written as a plain day, give the same page. With only one of the days covered, nothing is paid:
`TestAPageThatStampsMidnightPaysOnlyIfBothItsMeaningsAreCovered`. Taking every midnight as a plain day would have paid the first under a cover that began on the 17th.
