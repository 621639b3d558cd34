# V38: at 400 validators, `large` refuses questions, and ended some as too slow with no fault

**Found by** a simulation of the scenario `large` among 400, at `ac80d70a`.

**How it showed.** `tallyhall-lab sim --scenario scenarios/large.yaml --seed 5531 --validators 400` takes eleven minutes and 26 GB. Of 1,200,558 questions it refused 5.1%, where the limit is none, and it read 8.2 pages for each against 8. A refusal counts as the longest wait, so it missed that limit too.

And 21 questions broke promise 8. They ended undetermined because "the models or the sources were too slow", though no fault was staged. Opinion was about even, and some 80 validators had not answered.
No clear claim was undetermined, no answer was wrong, and nothing was paid twice.

## The false reason

**Cause.** A trace of that run puts all 21 on four shared hearings, in readings that ended after their patience. The missing seats were on time, and most had already committed.
Another question on each hearing had just become hopeless. Steering ended that one with `Kernel.GiveUp`, which also takes every question that is out of patience. So those lost the last try that they were owed.

It could cost a clear claim too. After an outage that is shorter than the patience, the last try is heard past it. A second claim on that hearing, whose threshold divides the honest seats, then voided the first if liars voted before the slower honest seats.

**Fix.** `Kernel.EndHopeless` ends only the counts that the missing could not change. The rest wait as they would alone.

**Test.** `TestAHopelessQuestionEndsNoOtherOnItsHearing`, in `internal/hall`, plays the clear claim. With the fix, the full run on the same seed has no violation.

**Cost.** Those questions wait for the seats that are at work.

## The refusals

They were new with the fixes of this series: `fb83952` has none in the scenario's first six seconds.

**Cause.** The load begins at its full rate on a network that has been idle. After four seconds the models have a queue of 1.6 s, so the door reckons how long the 16,000 hearings in hand will take (`Steering.expectedWait`).
It goes by the rate at which they have lately ended, and that still remembers the idle time. It first reckoned five hours, and took six seconds to come under 45 s, half of the patience. About six seconds' questions were refused.

**Fix.** A rate shows what the models can do only once they have had a queue for as long as it remembers, which is ten seconds. Until then the door goes by their slots.

**Test.** `TestAMillionPoliciesAreNotRefusedAmong400`, in `internal/lab/sim`, plays the first six seconds.
