# OLD28: an accepted claim died if its cover ended during the appeal window

Found by a tester of the documented limits.

**How it showed.** A closure of today was accepted while the cover ran. The cover ended as booked, and the claim ended undetermined.

**Cause.** The span was cut at the moment of settling, by which the end had come.

**Fix.** It is cut where a sure count first awarded anything for that beginning. An appeal that keeps the beginning keeps that moment.

**Test.** `TestAnAcceptedClaimOutlivesItsCover`.
