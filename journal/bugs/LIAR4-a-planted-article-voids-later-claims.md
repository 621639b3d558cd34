# LIAR4: liars planted an article in a policy's memory, which voided a later claim

A tester of lying validators had three liars of ten, and one honest slip, take a story about a crane for a report. The policy remembered that it spoke. A later true claim found it silent, and ended undetermined.

**Cause.** Whether an article spoke was decided among the seats that named it. Those that read it and found nothing did not count. An honest seat that merely skipped the site could stand in for the slip.

**Fix.** It has not spoken if more seats left it out. Where seats differ in that way, the count climbs until one side is more than liars and slips, or the missing could change nothing. So does a count that upholds an answer.

**Test.** `TestLiarsAndASlipNeitherPlantNorHideAnArticleThatSpoke`.

**What failed.** Counting every seat that left it out forgot a correction that had loaded for only three of eight. Seats that lack a page now deny nothing.
The first fix passed its Go test and failed the tester's script, in which the liars were quickest in an appeal that upheld the answer.

**Cost.** More seats when an article is contested: up to 177 on one side among 400, where 134 were enough.
