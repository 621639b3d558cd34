# P2: a day was taken from a policy in another zone

**Found by** an independent review of what validators remember. No release had it.

**How it showed.** Two policies read the same pages, which dated a closure only by its day. The first was in Tokyo. The second, in New York, got the bounds of that day in Tokyo,
14 hours early, from every seat that had read for the first. A beginning decides the cover and the terms.

**Cause.** A seat remembers a reading by all that its model was told. Since [K8](K8-a-day-was-fifty-hours-in-any-policy.md), the zone of a `time` is applied to the reply, but is not in the prompt.

**Fix.** The zone is part of a reading's key.

**Cost.** Policies in different zones share no reading.

**Tests.** `TestADayIsNotTakenFromAPolicyInAnotherZone`.
