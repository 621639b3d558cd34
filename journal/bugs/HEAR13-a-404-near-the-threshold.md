# HEAR13: a named page's 404 got no wait, though it changed the payment

**Found by** a tester of hearings, on four real validators.

**Cause.** A seat waited only if there was no report at all without that site. 47 and 49 hours make one report, on either side of a threshold of 48.

**Fix.** It also waits if the site could change the ruling under any terms.

**Test.** `TestSilenceMustBeShown`, in `internal/hall`.

**Cost.** Half a minute, whenever figures differ beside a missing page. `peak` in simulation at 40 did not change.
