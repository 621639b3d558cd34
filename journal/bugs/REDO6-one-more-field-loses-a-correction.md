# REDO6: one more answer field let a claim be paid over a won appeal

**Found by** a tester of the fixes.

**How it showed.** A move added a field that nothing reads. The payer won an appeal under the new edition, and the corrections went behind a paywall. The same claim under the old edition was paid.

**Cause.** [EVID4's fix](EVID2-a-correction-binds-one-edition.md) trusts no reading with other fields, since any field can carry instructions.

**Fix.** An article that won an appeal binds an earlier edition with the same prompt, whatever the fields and selectors.

**Test.** `TestACorrectionBindsAnEarlierEditionThatReadsAlike`.

**What was left** has since been [mended by the article's text](../what-a-policy-remembers.md), which replaced this fix. It was [LEFT4](LEFT4-a-payers-fields-win-its-own-appeal.md). A payer whose own fields first find a loss to pay, and in its appeal draw a denial from a harmless article, gets the votes of a correction. The old edition's claim is then undetermined until a later report. To trust neither would pay what is not owed.
