# CLOSE1: seats may reveal before a closing that steering has missed

**Found by** the tactic `rush`, with three in ten of 40 validators lazy ([revealing ahead](../revealing-ahead.md#what-a-liar-can-do)).

**How it showed.** On 6 seeds of 12, one hearing in about a thousand had honest reveals on the log before its commitments were closed. The kernel ignored them, and the seats revealed again.
A bar's worth of commitments was on the log each time. But a lazy seat that had yet to commit could have copied a vote a little sooner than the hall would have let it. No count, bar or answer is affected.

**Cause.** `Steering.hush` asks for a look only at the rungs that the expected seats could reach, and an overdue seat is not expected. If that seat then commits and covers such a rung, steering does not look. Lookouts count every commitment, so they reveal.

**It is open.** `TestLiarsWhoRushGetNoHonestVoteBeforeItsHearingsFirstClosing` in `internal/lab/sim` is expected to fail.

**What should mend it.** In `hush`, lower `Commits` for every rung with `r.Seats-c.dissented >= r.Bar`. All 12 seeds then pass, and so do the hall's stories.
That is not in use. It changes the course of every run, and it moved [V1](V1-no-door.md) onto seed 720365, which a test plays. The hall's other tests have not all been run with it.
