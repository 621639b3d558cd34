# HEAR11: one liar let a correction expire

A tester of hearings had a liar name an unread correction in its first vote. An appeal read it, lost it, and paid.

**Cause.** An article counted as weighed if any one seat had named it.

**Fix.** Only those that were relied on do.

**Test.** `TestAnArticleThatOnlyLiarsMayHaveNamedIsNotWeighed`.

**Cost.** None.
