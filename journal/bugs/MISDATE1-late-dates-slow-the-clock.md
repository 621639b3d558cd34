# MISDATE1: proposers who date their blocks late slow the network's clock

**Found by** running `withhold` with the tactic `misdate`, on seed 7203 among 100 validators for 40 s ([drawn before dated](../drawn-before-dated.md#against-liars)).

**How it showed.** Half of the questions took over 10.1 s to be accepted, and the limit is 9. Without the tactic it is 7.9 s. No answer was wrong.

**Cause.** A proposer may date its block about 2 s ahead, and no later block may have an earlier date. So the dates then stand almost still until the voters' clocks have caught up.
The hall's clock may not outrun the dates, or an appeal window would close before the date that was given for it. It makes up what it was held back by at the next late date, but only 1.25 s of it (`clock.within`).
A date that is 1.8 s late therefore stops the clock for 1.8 s, and loses about 0.55 s for good. Every deadline and window stretches with it, so a seat that withholds its reveal is replaced later.
The test shows that loss in the clock alone. That it explains all of the scenario's miss is reasoned, and not measured.

**It is open.** `TestLateDatesDoNotSlowTheClock` in `internal/hall` is expected to fail.

**Rejected, on reasoning alone.** The clock could make up all that it was held back by. But a liar can bring that on at once with another late date, and so cut as much from an appeal window that is open.
A slower answer is better than a shorter window.

**What should mend it.** Only windows and patience are shown to clients as dates. Steering's deadlines for seats are not, so they could run on a second clock that follows the voters' median alone.
