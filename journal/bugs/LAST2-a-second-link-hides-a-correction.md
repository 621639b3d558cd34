# LAST2: a payout stands over a correction, if a second link and another site are down

Found by a tester of the fixes to holds and offers. It is open.

- **Kind:** wrong answer
- **Takes:** ordinary faults
- **Promise:** P8. CHANGELOG: "no payout stands over a correction that over a third have read".
- **Steps:** A and B report 60 hours, and C is silent. An appeal gives two links at A. Both give 503, so it is held. One comes back with 10 hours. C's feed goes down, and stays down.
- **Expected:** nothing is paid. **Got:** final, paid 1,000. The mirror case denies a true claim.
- **Cause (from reading):** certificate/links.go. The votes wait for C, so Refutes skips them. LeavesKept counts them, since they lack the other link. So the kept count stands.
- **A cure, not yet tried:** a vote that waits for another site must not leave the kept count once a new link has loaded.
- **Test:** `scripts/check-bugs LAST2`, which is expected to fail.
