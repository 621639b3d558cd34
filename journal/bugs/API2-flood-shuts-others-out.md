# API2: one application's burst got every other application 429

A tester of the API found it, with 500 claims a second on seven sites each.

**Cause.** While the models were far behind, the hall refused everyone, though they serve the applications in turn.

**Fix.** `Steering.Swamps` refuses only a payer that has at least half of an equal share of the hearings under way. A review had also found that one slow template raised that limit for good. Its gauge now counts for ten minutes after its last reading.

**Test.** `TestOneApplicationsBacklogShutsOutNoOther` and `TestASlowTemplateThatIsNoLongerAskedLoosensNoLimit`.

**Cost, and what was tried.** A few more questions are taken under overload. A question is still priced at three sites.
