# M58: an incident that is known by its date is taken to begin at 00:00 UTC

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
