# LAST3: a hold that a site's outage ends is recorded as a disagreement

Found by a tester of the fixes to holds and offers. It is open.

- **Kind:** broken promise (a false cause; no wrong payment)
- **Takes:** an ordinary fault
- **Promise:** P8: "its reason says which, truthfully". J10: the unheard site is named.
- **Steps:** A and B report 60 hours, and C is silent. The appeal's link at A is down, so it is held. The link comes back with 10 hours. C's feed goes down, and stays down.
- **Expected:** undetermined with the cause `fault`, and C named.
- **Got:** the cause `disagreement`: "the validators disagreed: those who answered lack a site that could decide it, and 3 were needed". All four saw the same pages. No site is named.
- **Cause (from reading):** kernel/hold.go, `afterFailedTry`, gives `whyNoAnswer` a tally of `count.Unheard` with the trouble `record.Well`. That falls through to `Disagreement`.
- **A cure, not yet tried:** take `Unheard` as `NoPages` there, and name the gaps.
- **Test:** `scripts/check-bugs LAST3`, which is expected to fail.
