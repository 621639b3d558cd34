# REDO7: a hold voided a claim that no page had spoken against

**Found by** a tester of the fixes to evidence.

**How it showed.** A payer appealed a closure of 60 hours with links to updates that said 70. They loaded for half of the validators, and then went behind a paywall. The claim was undetermined.

**Cause.** [EVID5](EVID5-a-paywall-undoes-a-correction-in-a-hold.md) took any count that left no answer for one that told against the award, and so its articles for corrections.

**Fix.** That takes a seat, in the count or in any later try, that gave another award or waited for a site.

**Test.** `TestAHushedUpdateVoidsOnlyAClaimThatItSpokeAgainst`.

**What failed.** At first only the articles were let off. Half of the claims still ended undetermined on real validators, whose seats read only the sites that they need: a try had to hear every site of the kept count. That now takes such a seat too.

**Rejected.** To look only at the kept count would pay over a correction that a later try had read. To ask for more such seats than could be lying would pay over one that few honest seats had read.

**The limit.** A liar that gives another award in such a hold still leaves the claim undetermined. It looks like the one honest reader of a correction.
