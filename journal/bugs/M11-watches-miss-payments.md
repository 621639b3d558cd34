# M11: a watch missed payments in seven ways

**Found by** an independent review of contracts and money.

**How it showed.** A watched policy was not paid, though a claim by hand would have been, when (a) a closure crept just over its threshold, (b) a delay was announced ahead,
(c) the claim was inconclusive, (d) the book was large and changing, (e) another policy's terms resolved the check, (f) the cover had just ended, or (g) the template read `today`.

**Cause.** For b, c and d, a policy was held against a finding once, with a list of exceptions that restarted the whole pass. For a, two small corrections were allowed in all. For e, a check
was judged by its first policy. For f, the watch ended with the cover. For g, its subject was worked out on a day that has no yesterday.

**Fix.** There is one rule: if the finding would bring a policy anything, and no claim for as much is open, open one. A policy is held against it in a pass, which is never restarted, and by itself
whenever it changes or time may tell. Luck is now kept out where the money is: a claim that falls short is repeated only after another sure count, and after a rest that grows fourfold.
So small corrections need no hard limit. No policy's terms apply to a check. A policy stays in its watch after its cover.

**Tests.** The seven in `internal/hall/watches_test.go`, and in `internal/accounts`, `TestACloseCallIsClaimedLessAndLessOften` (seven claims in the first day, checking every minute),
`TestAWatchFollowsASmallCorrectionThroughNoise` and `TestAWatchStaysWithAnIncidentThatOutlastsItsCoverByMonths`. `TestLedgerModel` has new rules for a threshold and for the end of cover.
With those two fixes taken out, 20 and 61 of its 2,000 usual histories break them. With them in, 20,000 new ones, from seed 700,000, break none of its twelve rules.
The test that a watch ends with its cover pinned f, and now asserts that it slows 30 days later.

**Cost.** A watch's checks, and their tokens, go on for 30 days longer, and then for about as many again in all. Each of its claims is followed by one more look at the policy. If a template reads `asked`, each unpaid policy
is looked at every ten minutes. The watch's rows on the shelf have a new format.

**Found later.** A watch did not stay with a later part that began after the cover, though that has the incident's terms. It does now: `TestAWatchStaysWithALaterPartThatBeganAfterItsCover`.
Deadlines are in [M23](M23-watches-and-deadlines.md).

The first fix stopped the watch 30 days after the cover, so an incident that was first reported later needed a claim by hand. Any last check can be followed by a report, so there is now no last check.
The pace halves every 30 days instead, down to one check in four years, and a watch that is slower than a week takes none of the room for checks.
The tests are `TestAWatchMissesAnIncidentThatIsFirstReportedLongAfterTheCover` and `TestAWatchNeverLetsAPolicyGo`, and the model now audits a watch however long ago the cover ended.
With that, 40,000 new histories, from the seeds 910,000 and 950,000, break none of its rules.

That has its own cost. A late report is claimed late, and is missed if its pages come and go between two checks. Ended policies stay in their watches' lists, and each new finding on a subject
is held against all of them, at the price of a question each. The owner can still stop a watch. It also brought [M32](M32-ended-policies-reviewed-for-ever.md).
