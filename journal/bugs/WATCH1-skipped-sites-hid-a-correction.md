# WATCH1: the sites that seats had not waited for kept a watch from following a correction

**Found by** the outside check, as `Z44` on seed 685034. Three sites went from 44.25 hours to 45.875, over a threshold of 45.06. The watch opened no claim in 283 s, and 500 was not paid.

**Cause.** Since [PAY1](PAY1-a-watch-missed-a-correction.md), checks are compared by the bytes of their votes. Those say which site a seat did not wait for, which is luck. So on unchanged pages:

- checks seldom agreed three times running, and a correction waited for the other rule, of thirty checks;
- most checks differed from the finding, which called for sure hearings. Each found "something else", and doubled both counts, up to 64 times.

One doubling makes sixty checks, or 300 s. A watch that had run for long would have needed 1,920, which is 32 hours at one a minute. By then the report may be gone.

The record has no checks, and the nodes' logs were gone. So the trial was run on four real nodes that printed each check, with twelve stories on which all models read alike, as they did on that one.
Three were claimed within 20 s, eight in 76 to 145 s, and one not in 200 s. Eleven watches had their counts doubled.

**Fix.** Votes are compared by the report that settles them, if one does (`contract.Case.Essence`). The finding keeps the votes as they were.

Models that each read their own figure had the same effect, since the answer is the leader's. So a check also goes on with a streak if most of its seats gave votes that none of the finding's did.

**Tests.** `TestSitesThatWereNotWaitedForDelayNoCorrection` and `TestModelsThatDifferALittleDelayNoCorrection`, in `internal/hall`. The first one's row with a primary site passed before too.

**Cost.** Quiet watches no longer pay for those sure hearings. Where most readings give a new figure every time, there is one in 192 checks in the end, and not one in 1,920.
Models that differ can still double the counts, so a correction within the tolerance may then take 192 checks.

**Wrong guesses.** The cancellation, the recovery and the starved nodes. It shows without them.

**Left.** The delay of 192 checks is open, as [LEFT7](LEFT7-noisy-models-delay-a-watch.md).
