# ONESUM3: an upgrade's surplus swallowed a later loss that was first dated vaguely

**Fixed. Found by** an independent test of the ledger, as a payer.

**How it showed.** A policy had a surplus of 900. A loss of 1,000 began six days after the upgrade, and its first report gave only the week. It was paid 100, and a claim that gave the hour got nothing more.

**Cause.** The surplus was forgiven only by a loss that was surely later. Once the vague one had borne it, nothing was left to forgive.

**Fix.** A loss that may be later forgives it too, if that loss adds to what is owed. Without that last condition, a claimant could have a surplus forgiven by repeating an old claim with a vaguer date.

**Test.** `TestASurplusTakesNothingFromALaterLossThatIsFirstDatedVaguely`.
