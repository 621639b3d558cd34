# U2: a ruling and a look-back both paid one claim

**Found by** an independent tester of retries and rulings together with moves.

**How it showed.** A claim ended undetermined under a new edition, and was paid 1,000 when the network asked it under the old one. It was still listed as unresolved. A ruling with another date paid 1,000 more.

**Cause.** Only retries and rulings were summed by claim.

**Fix.** What the network asks for a claim that has no answer belongs to that claim, with its own follow-ups (`Books.claimOf`).

**Tests.** `TestAClaimIsPaidOnceByItsRulingAndAnEarlierEdition`.
