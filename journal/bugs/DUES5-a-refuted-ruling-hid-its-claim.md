# DUES5: when a ruling ended `refuted`, its unpaid claim was on nobody's list

**Found by** a tester of sums and outcomes.

**How it showed.** An appeal on another loss voided an open ruling. The claim was unresolved and had never been retried, and no list had it.

**Cause.** The list took a ruling to have resolved its claim unless the books had noted that ruling as unresolved. They note none that ends `refuted` or `needs_move`.

**Fix.** The list reads the ruling's own outcome. To clear the ruling from the claim's note would have put the claim on the adjuster's list, where no ruling is taken for it, and would have left stored claims hidden.

**Cost.** One more read for each listed claim that has had a ruling.

**Test.** `TestAClaimIsToRetryAgainIfItsRulingIsRefuted`.
