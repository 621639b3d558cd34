# LIAR5: two liars kept a policy from remembering its pages

A tester of lying validators had liars agree with a refusal, and deny loading two of its pages. Those then gave 404 for 45 s, and the same claim was paid.

**Cause.** A policy kept only the pages that a hearing had surely read. Two seats of five leave that in doubt.

**Fix.** A page in doubt is kept too, unless the count found only silence. Fewer sites than the quorum cannot outvote a later report, and liars could otherwise delay every question on a quiet subject.

**Tests.** `TestLiarsCannotKeepAPageOutOfAPolicysMemory` and `TestAPageThatLiarsMakeUpDelaysNoQuestionThatFindsOnlySilence`.

**The same mistake elsewhere.** A claim joined a hearing that did not wait for its policy's pages, if the first five to reveal said that they had read them. Liars can be those five.
It now calls a hearing that does wait, which later claims share: `TestLiarsCannotHaveAClaimJoinAHearingThatDoesNotWaitForItsPage`.

**Cost.** A page that a liar makes up can delay a later claim by a patience, if its site could change the payment. Calling more seats to end the doubt was rejected, since honest seats that skip a slow site would cause that too.
