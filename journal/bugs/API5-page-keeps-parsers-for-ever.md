# API5: a page of 2 kB took every validator's page readers for good

**Found by** a tester of the API, with a style that nests `div:\has(` twenty times. Four claims on such pages kept every quick worker spinning, and nobody else's page was read again.

**Cause.** The matcher guessed what a selector would cost from its spelling, and then let cascadia run it unmetered. An escape was only one way to make the guess too low. A late job also kept its worker.

**Fix.**

- The matcher now walks `:not`, `:is`, `:where`, `:has` and `:nth-child(… of …)` itself and counts each step. It goes by what cascadia writes of a selector. cascadia makes only tests that hold no selector, and those are charged for the nodes and bytes that they may look at. A sheet's regular expressions, which no browser knows, are not compiled.
- Seven other kinds of page took the square of their size, or near it: comments opened in a script, rules under a long selector, a table or a shadow root with very many attributes, streamed content that is moved again and again, imports or frames on a long base, and sentences in a script. One came from timing random pages of repeated tokens, and the rest from reading. The random feeds and data files showed nothing.
- Should a job still be late, another worker stands in, up to 16. The job counts against its application and site until it ends.
- Four sites could hold all the memory for downloads, and then nobody's page of over 64 kB loaded. An application may now hold only as much as it leaves free.

**Tests.** `TestNoPageKeepsAWorker` has 25 pages, of which 19 had not ended after 14 s without the fix. `TestJobsThatNeverEndLeaveWorkersForOthers` and `TestAFewApplicationsCannotHoldAllTheMemoryForDownloads` failed without it. `TestTheMatcherAgreesWithCascadia` compares 5,000 random selectors. 330 real pages, read without their linked sheets, came out as before.

**What failed.** A second queue in front of the workers, to count late jobs, broke their sharing by time: an application's next job was never in line when its last one ended.

**Cost.** One application alone has 64 MiB for downloads, not 128. A page that names a sheet over 2,000 times is unreadable, and one with over 2,000 frames is cut.
