# OWE7: a watch did not look behind its finding for a later part, once the terms had changed

**Found by** a tester of payments and watches.

**How it showed.** An uncovered 8.0 hid a paid 6.1 and then a 7.5. After a cancellation or a cut, the 7.5 was never sought.

**Cause.** `Behind` searched only periods of cover, each by its own terms.

**Fix.** A period reaches to the end of the hours of each incident that began in it.

**Test.** `TestAWatchClaimsALaterPartWhateverHasChangedSinceTheFirst`, in `internal/hall`.

**Cost.** Some idle claims after a change.
