# LEFT7: models that read a new figure at each check keep a watch from following a small correction

**Found by** a review of what earlier fixes had left.

**How it showed.** For 200 checks, models read from 47 to 47.5 hours. The sites then added an hour and a half, which passes the threshold of 48. No claim was opened in 30 checks. A new watch opened one.

**Cause.** A watch could not tell noise from a correction, and only counted checks that differed from its finding. Each sure hearing that found something else doubled the count, up to 192.

**Fix.** Noise falls on both sides of an earlier reading, and a correction on one side. So ten checks running that are all above, or all below, an earlier check's figure call for a sure hearing. That count never doubles. A check's figure is the middle of its seats', so a leader that lies cannot break the run.

**Cost.** Noise alone makes such a run once in 253 checks (200,000 uniform draws). A watch whose models all agree has no more hearings.

**Tests.** `TestModelsThatDifferAtEachCheckDelayNoCorrection` and `TestNoiseSeldomDriftsAndACorrectionAlwaysDoes`.
