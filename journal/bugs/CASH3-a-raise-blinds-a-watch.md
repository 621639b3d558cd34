# CASH3: after a raise within an incident's hours, a watch missed the next incident

Found by a tester of payments.

**How it showed.** The watch kept claiming a main shock that had been paid, and never asked about the lesser incident after it.

**Cause.** It valued the main shock by the new terms, which do not apply to it. The useless answer, while it stood, then had hours of its own, which covered the next incident.

**Fix.** An incident's hours are valued by its own terms only. A finding that an old edition has kept is due nothing under the new. A standing answer within a known event has that event's hours.

**Test.** `TestAWatchSeesPastAnIncidentWhoseTermsWereRaised`, and the rule `watch` of `TestHindsightInCrowds`: claims by hand add nothing to a watch's.
