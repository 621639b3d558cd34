# Y21: a sweep passed over a policy, and said that it had asked it

**Found by** an independent tester of the core.

**How it showed.** The owner had asked something else under the key `storm/b`, and then swept under `storm`. The policy `b` got no question, and was counted as asked.
Also, a sweep's questions can have keys of over 128 bytes, which the list's `key` refused.

**Cause.** A key that had been used was taken for the sweep's own question, without a look at what it had asked.

**Fix.** If it asked something else, the sweep adds `#` and the block's height to the key (`askOne`). The list and the search take keys of up to 300 bytes.

**Tests.** `TestASweepAsksAPolicyWhoseKeyWasUsedForAnotherQuestion`, in `internal/accounts`, and `TestTheLongestKeyOfASweepsQuestionCanBeLookedUp`, in `internal/api`.

**Cost.** One more look-up for each policy.
