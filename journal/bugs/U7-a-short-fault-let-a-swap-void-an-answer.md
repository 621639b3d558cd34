# U7: a short fault let a swapped file void an answer

**Found by** [the outside check](../outside-checks.md), on seed 400879.

**How it showed.** A host swapped its pinned file and appealed. In 2 cases of 84 the sure answer ended undetermined, 18 s after the appeal, with a patience of 12 s. Validators were slow or killed just as the wait for the file ended.

**Cause.** Seats do without a pinned file only after the whole patience, and then had at most a minute to vote. A fault after the wait for a page that has gone gets [a patience of its own](E29-a-wait-used-up-the-patience.md). A pinned file did not count as gone.

**Fix.** It does, if the answer is sure. An appeal on pinned sources can therefore take two patiences.

**What is left.** A fault that outlasts the second patience still ends the question undetermined, since an answer outlives an appeal only by votes. Its reason may then blame the file alone.

**Tests.** `TestAFaultAfterTheWaitForAPinnedFileHasItsOwnPatience`.
