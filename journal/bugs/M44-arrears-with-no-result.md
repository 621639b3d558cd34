# M44: what a late claim showed to be owed could stay unpaid for good

**Found by** someone whom the record does not name.

**How it showed.** A deductible was raised from 5,000 to 9,000. Four closures were due 10,000 in all, and were paid 8,000. One was claimed late and earned 6,000, but its award was 4,000. By then the pages of the closures
that had been paid short were gone. Under `pays: every_time` the same happened with every page there, to two claims that were still being heard when the deductible was raised.

**Cause.** Arrears ([M26](M26-raised-deductible.md)) came only with a result in their period that was paid less than its award. That needed a new hearing to bear out an incident which was paid short. Where every answer pays, asking again is a new loss,
which is paid in full and has no room. A refund that is put off ([M42](M42-late-claims-in-flight.md)) becomes arrears too, so it ran the same risk.

**Fix.** Arrears belong to the whole policy, and no longer need the incident that was paid short. A result that is part of no incident brings them all: one that awards nothing or finds nothing, or any under `pays: every_time`.
A repeated claim brings up to its award each time. A watch asks whatever its finding is. Arrears rest on earlier sure counts, so the answer of the result that brings them decides only when they are paid.

`Verify` and the books share one rule, `Case.MayExceedAward`. A result on an incident still never passes its award, and nor does any on a policy whose limits had not been amended when it was asked.

**Tests.** `TestArrearsOutlastThePagesOfTheirIncidents`, `TestArrearsArePaidWhereEveryAnswerPays`, `TestArrearsOutlastTheirPeriod`, `TestAWatchThatFindsNoLossClaimsArrears`, `TestArrearsArePaidOnceInAnyOrder`
and `TestVerifyAllowsOnlyArrearsBeyondAnAward`, in `internal/hall`. Three older ones said which result brings the arrears, and now expect them sooner, with the same totals. The random histories held all the results on an incident to its award.
They now hold each result to its award and the policy to the sum of its awards, and let a repeated claim bring nothing but arrears. Once nothing is said to be owed, every claim is made again, and must bring nothing.

**Cost.** `paid` can be more than `award`, and the results on one incident can add up to more than it, always with the note `paid_arrears`. Where the first is allowed, one record no longer bounds its own payment, and only the seal vouches for it.
Promises L7 and R5 then hold for each sum, but not for the result that brings it: that may be a repeat of an incident which was paid in full, or have only an ordinary count. The outside check amends no limit, so it never sees arrears.

**What is left.** Money moves only with a final result. If every page that a policy could ask about is gone straight after the late claim, every question ends undetermined, and the arrears stay unpaid.
`TestArrearsOutlastEveryPageOfTheirPolicy` shows that, and is expected to fail. Letting the late result pay all that it had earned was tried and undone, since one claim on an incident then passed its award, and `Verify` could bound
no payment on such a policy. It would not help a refund that is put off either.
