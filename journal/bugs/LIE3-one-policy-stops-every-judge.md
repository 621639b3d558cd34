# LIE3: one application's long param stopped every validator's judge

A tester of hostile users found it. A param of 4,000 words, and pages with 450 short lines, cost every judge 23 s a claim. Another application's claim ended undetermined.

**Cause.** Each word was normalised and sought again for each line. The entries of a list paid the same for a template's `words`.

**Fix.** `contract.starts` holds the words normalised and sorted, and a text is gone through once, with a binary search at the start of each word. A model's reply in many parts is also no longer joined in square time.

**Test.** `TestALongParamIsNotReadAgainForEachLine`.

**Cost, and what was tried.** The same lines are picked as before. A trie was set aside, since an application could make each of its tasks hold a megabyte. The judge itself still searches an undated article for up to 16 words. Chores still have two slots, which applications share by turns.
