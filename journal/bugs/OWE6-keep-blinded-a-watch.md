# OWE6: after a keep and a cut, a watch never claimed the main shock

**Found by** a tester of payments and watches.

**How it showed.** A foreshock was paid. The policy was moved with `keep`, and then cancelled or lowered. The main shock got no claim.

**Cause.** A finding was valued only under the newest edition, and without the incidents that a real claim knows to have begun.

**Fix.** It is also valued under each edition that may have kept it. If that cannot read the finding, the watch claims, with its usual rests. This also pays an incident that is first reported after the keep.

**Test.** `TestAWatchClaimsALaterPartWhateverHasChangedSinceTheFirst`, in `internal/hall`.

**Cost.** One more ruling for each recent keep.
