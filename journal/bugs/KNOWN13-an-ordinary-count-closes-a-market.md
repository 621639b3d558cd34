# KNOWN13: a "no" that closes a market needs only an ordinary count

**Found by** a review of the limits. It is open, and no fix has been tried.

**How it shows.** Among 40 validators, five seats pass an answer that pays nothing, and its `settle.state` then bars every later claim. Liars pass such a count about one time in a hundred. An appeal can still undo it.

**Cause.** A vote needs a sure count if it pays, and nothing asks whether it changes the state.

**A cure** would ask for a sure count wherever `settle.state` can change on an award of 0. `audit: all` does that now, and the example `event_market` has it.

**Test.** `TestANoThatClosesAMarketHasASureCount`, which is expected to fail.
