# JURY5: an appeal during a review spoiled its record, and a restart then stopped the network

**Found by** a tester of hearings, on 16 real validators.

**How it showed.** A denied claim was under review when its payer filed its last appeal. `tallyhall verify` then refused the sealed record. A node that restarted from a checkpoint
of that moment computed another state, and set its store aside. When all 16 did, none came back.

**Cause.** A side's last appeal needs a sure count, and a review is heard as the payer's. `Counter.needsSure` asked whether the payer had any appeal left, and so counted one that was filed
behind the review. A running node had asked once, when the review's count began. A restored node and `Verify` asked again, after the filing.

**Fix.** `Question.isLastAppeal` counts only the appeals up to the present stage. Nothing else that `Counter.Begin` reads can change during a hearing: filing an appeal touches only the end of
the list of appeals, and the windows.

**Tests.** `TestAnAppealThatWaitsBehindAReviewDoesNotChangeItsBar`. The [general test](../restored-halls.md) finds it too.

**Cost.** None.
