# V11: a count that a correction had divided was not read again while any seat was away

The swarm found this once it failed on missed limits. In trial 1010073, with the default pages and models, 118 of 283 payable claims ended undetermined, though every version of their story paid.
A third of the validators lied, and some feigned an outage.

**Cause.** A divided count was read again only when nobody was left to wait for. So it waited for the liars for its whole patience, and then blamed a fault, or those who withheld.

**Fix.** It is also read again when those who have answered are enough for the bar, if they came to agree. The bounds on repeats are as they were.

**Test.** `TestPastFailures/a-divided-count-waits-for-the-away-1010073`, in `internal/lab/swarm`. A run of that file had 191 claims undetermined, and now has 15.

**Cost.** A borderline question whose missing seats would have settled it is now read again first.
