# LIFE1: an incident bore a deductible that an earlier one had taken over

Found by the rules `backward`, `amended` and `order` of `TestHindsightInCrowds`, in 4 of their 60,000 new lives.

**How it showed.** A later part was claimed first, under dearer terms, and bore the aggregate deductible. An earlier incident then took that over. The first part still got 400 too little.

**Cause.** Only a claim for an incident's highest award was relieved. Once the incident had its true terms, no claim could reach that award.

**Fix.** A lesser claim is relieved too, if later terms gave the award and the relief brings it money.

**Test.** `TestAnIncidentIsRelievedThoughALaterPartWasAwardedMoreUnderOtherTerms`.
