# OUT2: a claim whose day is in doubt ends with the cause `disagreement`

**Found by** the row `P8.reason` of the outside check, on seed 221607.

**Cause.** A span that leaves the payment in doubt had no cause of its own, even if every seat gave that same span.

**Fix.** Its cause is `beginning_in_doubt`. No payment changes, and results of earlier rules keep theirs. The outside check allows it only on a policy with a story that was redated or began at midnight. That seed was not run again.

**Test.** `TestADoubtfulDayIsNotCalledADisagreement`.

**Cost.** The API has one more value of `cause`.
