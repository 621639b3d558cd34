# OLD20: a payer voids its holder's claim by having the sites put it off

Found by a tester of the stated limits. A payer's junk policy drew a 429 for a day from each site, and its holder's claim ended undetermined.

**Cause.** Holders fetched in their payer's name.

**Fix.** A fetch that a site puts off is tried in the name of the holders or watches. Under those, a refusal holds only its address.

**Test.** `TestAPayerHasASitePutOffItsHolder`.

**Cost, and what is left.** One more request for each address, to a site that has asked for a pause.
