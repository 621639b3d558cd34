# G4: doctor passed a validator that cannot start

**Found by** an independent review of the commands and their guides.

**How it showed.** `doctor` exited with 0 for a validator whose `keys.json` or TLS certificate was missing.

**The cause.** It took any directory without keys for one that has joined no network, and never read the certificate.

**The fix.** A directory with a genesis is loaded as the node loads it, and so is its certificate.

**The test.** `TestDoctorPassesAValidatorThatCannotStart`.

**What it cost.** Nothing.
