# EVID6: a payer voided a true claim by asking about the very second of a shock

**Found by** a tester of evidence.

**How it showed.** The payer asked twice, with `from` and `before` a second apart. The agency moved the shock by two seconds, and the payer appealed. Its questions fell, one after the other. The holder's claim had its second review when the row had rolled off, and was paid nothing.

**Cause.** A row that `where` no longer kept was taken as withdrawn, though only the payer's own args left it out.

**Fix.** In an appeal, the report's own row still answers if it begins within the tolerance, and would be kept without the question's optional times and dates. It is known by its ids, or else by its time, if the template names `from` and `before`.

**Test.** `TestARowThatLeavesAQuestionsTimesIsNotWithdrawn`.

**Rejected.** To make a review plain if the verdict had other args, or followed an earlier review. A claimant would then vary its args, and be paid over a deleted row.

**The limit.** Any other arg may name the subject, so a row that is revised out of it is withdrawn, as one that the agency deletes is. Their votes are the same, and a twin whose pages have gone by its review is not paid.
