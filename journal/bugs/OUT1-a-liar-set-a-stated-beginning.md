# OUT1: under `pays: once`, one liar set the beginning that a paid result states

**Found by** the row `R6` of the outside check. A wrong model's time, ten hours early, was in about one result of nine. No payment changed.

**Cause.** The draw climbed until a sure bar gave one span only if the policy paid by the incident.

**Fix.** It does so for every payout that has a beginning.

**Test.** `TestNoLiarMovesTheBeginningThatAPayoutStates`.

**Cost.** More seats for such payouts, when beginnings differ.
