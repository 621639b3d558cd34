# OUT1: a liar sets the beginning that a result states, if the policy does not pay by the incident

**Open.** The outside check found it, by its row `R6`, in the first runs that had policies with `pays: once` and `pays: every_time`.

A wrong model gives a time ten hours early, which is within the tolerance. If it has the first seat, the final result states its time.
With one such model of four, that happened to 14 and 13 claims of 120, and to 9 on 249af7a7. On policies that pay by the incident it happened to none. No payment was seen to change.

The cause is [rule 9](../../docs/PROTOCOL.md#beginnings): the draw does not climb to a sure bar for one beginning when no money turns on it.
It could climb whenever a template has an `incident` and something is awarded, at the cost that other payouts already have. That has not been tried.
