# CURE4: a question on an aftershock charged its incident to the renewal's limit

Found by a tester of the cure for [SUM4](SUM4-a-later-part-stays-on-the-renewals-limit.md).

**How it showed.** The question paid nothing, but `cover_left` fell to 0, and a separate loss was then paid 0.

**Cause.** The aftershock was part of the incident, but out of reach of its first beginning. It was ruled under the renewal, and took the charge there.

**Fix.** Only a claim that reaches back to the first beginning moves a charge, unless that beginning was only offered.

**Test.** `TestAPartOutOfReachOfTheFirstMovesNoCharge`.
