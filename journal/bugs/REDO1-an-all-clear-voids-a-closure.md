# REDO1: a question that read a later all-clear voided a true closure

**Found by** a tester of the fixes.

**How it showed.** Sites reported a closure, and days later that the port had worked all of that day. The payer asked for the latest closure, or about the quiet day. The holder's claim on the closure's own day was then undetermined, each time. No page had changed.

**Cause.** [EVID1's fix](EVID1-a-denial-binds-one-prompt.md) let a denial bind every beginning that its question sought.

**Fix.** A retraction answers a question on the closure's own day, and an all-clear does not. So a denial does not bind a claim whose named dates hold the report's beginning, unless its own question's did too, or its page states a change since.
A hearing that only waited for an article no longer adds its dates.

**Test.** `TestADenialBindsAnotherPromptOnItsDates`. Two of its rows had asserted the bug, and now name another day.

**What was left** has since been [mended by the article's text](../what-a-policy-remembers.md), which replaced this fix. It was [LEFT1](LEFT1-a-hushed-retraction-is-paid-over.md). A retraction that only such a question read, and that is replaced by a teaser with no stated change, gets the replies of an all-clear. The claim on the closure's own day is paid, unless the model takes the teaser for a stand-in. One that won an appeal always binds.
