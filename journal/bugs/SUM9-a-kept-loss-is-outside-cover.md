# SUM9: under `pays: once`, a claim on a kept loss is told that it is outside the cover

**Found by** the rule `never_lower` of `TestHindsight`, on seed 98363. SUM8's fix mended it.

**How it shows.** A loss of 2,000 comes, and both sides agree to a move with `keep`. The claim names no edition, and gets 0 with the note `outside_cover`. A later loss of 600 then uses up the award.

**Cause.** The network asks no old edition again under `pays: once`, though a claimant need not know of editions. It is the first form of [SUM8](SUM8-a-watch-gets-less-than-claims-by-hand.md), for a claim by hand.

**What was undone.** The rule was given a claimant who always names the edition. A review restored it.

**Test.** `TestAClaimThatPaysOnceIsAskedUnderAKeptEdition`.
