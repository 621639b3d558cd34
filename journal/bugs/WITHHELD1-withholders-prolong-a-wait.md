# WITHHELD1: liars who withheld their votes made a claim wait its whole patience for a missing page

**Found by** the outside check, as `P1.ends` on seed 48123. It had seven validators, two of which took a turn at `withhold`, beside losses of power and outages.
Three hearings were still open six minutes after all had healed, and 34 claims waited behind one of them. No answer was wrong.

**How it showed.** In each hearing, the two liars had committed and never revealed, so all five honest seats were needed. One site's page gave 404. Three or four honest seats had waited half a minute for that page, and had voted.
The other honest seats had been hindered at the time. At every later try they said that the sources could not be read.

**Cause.** A hearing is parked for the commonest trouble among the seats that have not voted. Two silent liars made that "too slow", and not "the sources".
Since [LIAR6](LIAR6-a-model-outage-uses-up-the-wait.md), any parking that is not for the sources counts as time in which nobody could look at any page. So each try began the half minute again, and no seat ever reached its end.

**Fix.** A parking for slow seats is no longer such downtime once more seats have voted than could be lying, if the hearing knows which sites it lacks. Those votes show that the pages could be looked at.
An outage of the models, validators that are offline, and a site that is down all still count.

**Test.** `TestSeatsThatWithholdProlongNoWaitForAMissingPage`, in `internal/hall`, has a patience of 30 minutes. Its claim took 29 min 54 s without the fix, and takes 2 min 13 s with it.
In a variant with a patience of three minutes, and one honest validator that ignored its duties for 70 s, the claim had ended undetermined.

**Cost.** If the models all fail while a hearing is parked for slow seats, that time now counts toward the wait for a missing page. The same already held for a hearing that was parked for its sources.

**Not mended.** [DRAIN1](DRAIN1-a-stale-excuse-doubles-the-patience.md) comes from the same rule, with a seat that is offline or has no model.
