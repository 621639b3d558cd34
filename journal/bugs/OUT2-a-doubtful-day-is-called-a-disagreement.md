# OUT2: a claim whose day is in doubt ends with the cause `disagreement`

**Found by** the row `P8.reason` of the outside check, on seed 221607. It is open, and no fix has been tried.

**Cause.** A span that leaves the payment in doubt has no cause of its own, even if every seat gave that same span. No payment changes.

**Test.** `TestADoubtfulDayIsNotCalledADisagreement`, which is expected to fail.
