# M44: what a late claim showed to be owed could stay unpaid for good

**How it showed.** A deductible was raised from 5,000 to 9,000. Four closures were due 10,000 in all, and were paid 8,000. One was claimed late and earned 6,000, but its award was 4,000. By then the pages of the closures
that had been paid short were gone. Under `pays: every_time` the same happened with every page there, to two claims that were still being heard when the deductible was raised.

**Cause.** Arrears ([M26](M26-raised-deductible.md)) come only with a result in their period that is paid less than its award. That needs a new hearing to bear out an incident which was paid short. Where every answer pays, asking again is a new loss,
which is paid in full and has no room. A refund that is put off ([M42](M42-late-claims-in-flight.md)) becomes arrears too, so it runs the same risk.

**Tests.** `TestArrearsOutlastThePagesOfTheirIncidents` and `TestArrearsArePaidWhereEveryAnswerPays`, in `internal/hall`. Both are expected to fail.

**What was tried.** The late result was let pay all that it had earned. `Verify` then refused it: "it paid 6000 of an award of 4000". With that check taken out both tests passed, but incidents were paid more than their awards,
and `TestADeductibleComesToTheSameInAnyOrder` and `TestAnyTermsComeToTheSameInAnyOrder` failed. It was undone. That check is the only bound on a payment that one result can prove.

**Why it is open.** When the earlier results became final they were right, since the late incident might never have been claimed, and they never change. The late one may not pass its award. Any other needs a count that bears it out.
So one of those promises would have to give way. The results do say `more_owed` or `not_replayed`.
