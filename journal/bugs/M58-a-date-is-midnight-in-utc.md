# M58: an incident that is known by its date is taken to begin at 00:00 UTC

**Found by** an independent tester of other fixes, on a lead from a tester of the core.


**How it shows.** Under a template whose `began` is a `date`, as in `inspection_score`, an incident later on the day of a purchase was outside the cover, and one later on the day of a cancellation was paid.
In Sydney, an incident at 08:00 was paid under a cover that began at 10:00. Each happened every time. With a `time` field all were right.

**Cause.** A date has no hour and no zone, and the ruling takes its start in UTC.

**Why it is open.** Where the cover changes in the course of that day, the answer does not hold what would decide it, so any rule is wrong for some incident.
To award nothing whenever the day could lie on either side would deny the first and last day of every cover that runs from midnight to midnight in UTC, which is ruled rightly now.
A key that gave the date a zone would mend the hours between the local midnight and that in UTC. It was not built. The guide now states the rule, which it did not.

**Test.** `TestAnIncidentThatIsKnownByItsDateIsNotCoveredAfterward`, in `internal/contract`, is expected to fail.
