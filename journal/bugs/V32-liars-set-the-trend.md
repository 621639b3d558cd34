# V32: liars could end a claim's readings, or use them up

**Found by** an independent review of the fixes of [V11](V11-divided-count-waits-for-the-away.md) and [V17](V17-starved-validators-read-far-apart.md).

An independent review found both in the fixes of [V11](V11-divided-count-waits-for-the-away.md) and [V17](V17-starved-validators-read-far-apart.md), which compare a question's readings.

**Ending them.** Sites were taken to conflict for good on the word of a fifth of the seats, and a third may lie. So liars who voted "the sources conflict" had a count given up after three readings.
With one honest seat of seven away for five minutes, and a correction meanwhile, a claim that any other lie left paid ended in "the validators disagreed".
Now it takes over a third of the seats, and a count is given up for it only if more say so than could be lying.

**Using them up.** The pages were taken to move on the word of a third of the first 24 seats that had answered. With a few honest seats away, or by the luck of the draw, liars were that third.
By saying something new each time they spent ten of twelve rounds in an outage of five minutes, and the claim then rested for two more. Now it takes a third of all the seats that were called.

**Tests.** `TestLiarsCannotCutReadingsShortBySayingThatSourcesConflict`, `TestLiarsCannotMakeACorrectionPassForALastingConflict` and `TestLiarsCannotMakeStillPagesSeemToMove`, in `internal/hall`.

**Cost.** Sites that conflict for a third of the seats or fewer are read up to five times again. The past failure 19385, for which that rule was made, passes on seven seeds of seven.

Liars still tip either rule if an honest seat happens to say the same, in each reading.
