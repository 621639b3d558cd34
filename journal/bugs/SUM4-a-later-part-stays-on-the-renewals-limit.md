# SUM4: a later part that was claimed first stayed charged to the renewal's limit

Found by the test of random lives of a policy.

**How it showed.** The next incident in the renewed period was paid 0, though the first turned out to belong to the period before.

**Cause.** Nothing recorded which version an incident's money was charged to.

**Fix.** A claim that shows an incident's terms moves the charge there, as far as those owe it and have room.

**Test.** `TestAnIncidentIsChargedToThePeriodInWhichItBegan`.

**Cost.** Results are final, so those that name one version can sum to more than its limit. A template's own state follows only if its payments read it ([SUM5](SUM5-a-deductible-falls-on-the-first-claim.md)).
