# JURY6: a restarted validator computed another state, and halted

**Found by** a tester of hearings, with plain use and a clean restart.

**How it showed.** A policy had named pages and took links. A second claim was being heard when the payer won an appeal on the first, and when a checkpoint was taken. Each validator that
restarted from that checkpoint halted at the next. Two of four were enough to halt all.

**Cause.** A hearing kept its `contract.Subject`, which had the marks of the named pages in a field that checkpoints left out. `Kernel.repeatOutdated` used those marks to work out which pages the
policy knows, and stored that in the question. A restored hearing had no marks, so it stored none. It did so while merely testing whether the question was outdated.

**Fix.** A `Subject` now holds only what is saved. The marks are in a `MarkedSubject`, which only a question's case gives, so no hearing can have them. The test of whether a question is outdated writes nothing.
A question that is read again gets the policy's articles afresh, and keeps the known pages that its stage began with, since those are the ones that its seats wait for.

**Tests.** `TestARestoredHearingKnowsItsPolicysPages`. The [general test](../restored-halls.md) finds it too.

**Cost.** None. Each hearing and each duty's matter is smaller by the marks.
