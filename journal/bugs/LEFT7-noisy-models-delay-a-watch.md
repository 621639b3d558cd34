# LEFT7: models that read a new figure at each check keep a watch from following a small correction

**Open. Found by** a review of what earlier fixes had left.

**How it shows.** For 200 checks, models read from 47 to 47.5 hours. The sites then add an hour and a half, which passes the threshold of 48. No claim is opened in 30 checks. A new watch opens one.

**Cause.** Each sure hearing that finds something else doubles the checks that the next one takes, up to 192. A report that goes sooner is missed.

**What was tried.** [WATCH1](WATCH1-skipped-sites-hid-a-correction.md) brought that down from 1,920.

**Test.** `TestModelsThatDifferAtEachCheckDelayNoCorrection` is expected to fail.
