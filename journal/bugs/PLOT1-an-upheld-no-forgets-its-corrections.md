# PLOT1: a claim is paid once the corrections that upheld a "no" have gone

Found by seed 5023 of `TestAFaultNeverRaisesWhatIsPaid`, the only one to fail of 5000 to 5199. An appeal upheld a "no" on two linked corrections. Those then gave 404 for good, and the same claim was paid on the report that one had corrected.

**Cause.** No article was marked as opposing if its round upheld an answer, though the answer may by then rest on it.

**Fix.** A count that passes a "no" marks its articles, whether or not the answer is new. The later claim ends undetermined, and names the page.

**Test.** `TestCorrectionsThatUpheldANoAreNotForgotten`.
