# M7: a bounty, and the tutorial's inspection, were paid twice

**Found by** an independent review of contracts and money.

**How it showed.** A bounty whose reward was raised paid a second winner the difference. `inspection_score` paid one inspection again after a renewal, and again for each spelling of its name.

**Cause.** `pays: once` was settled as one incident, which is topped up by a larger award. The inspection was known only by a list of names in the state, which a renewal empties.

**Fix.** Under `pays: once`, any earlier award is the whole. The example asks when the inspection was held, and has an `incident` on that date.

**Tests.** `TestABountyIsWonTwice`, `TestARenewalPaysForTheSameInspectionAgain`, `TestAnInspectionIsPaidOnceForEachSpelling`, and the rule `once_is_once` of `TestLedgerModel`.
The two on inspections now give a date in their answers, and assert the same.

**Cost.** An inspection must be held during the cover, so the tutorial's contract has `--cover-from`, and its saved pages are dated in the past.
