# RULED3: a claim and its retry both await a ruling, and the second ruling stays on the adjuster's list

**Found by** a language model, in [a trial as a new user](../a-new-user.md).

**How it shows.** A claim ends unresolved, and so does its retry. `questions --to-rule` lists both, and `adjust --alike` rules on both. The first ruling is paid. The second is paid 0, ends `unresolved`, and comes onto the list itself. No sum is wrong, but the list does not empty.

**Cause.** The list (`isToRule` in `internal/api/adjustment.go`) judges each claim alone, and does not ask whether its retry or its original has had a ruling. A ruled loss counts for a range of time, so the policy cannot tell whether the second ruling is about another loss, and leaves that ruling in doubt.

**Cures that were considered.**

- `--alike` could rule once for each policy. But the other claim would stay on the list, and a second run of the command would rule on it.
- The list could hide a claim that has been retried. But a ruling on the retry counts for a longer time, and may be judged under a later edition, so it can pay less than a ruling on the claim. A payer could then use a retry to hide the better claim.
- The list could hide the other claim once either has been paid by a ruling. It would have to follow a chain of retries by both sides, and show the claim again if an appeal took the award away or both sides signed a date. This is probably the right cure, together with the first.

**Fix.** The list follows the chain, as [DAILY4](DAILY4-a-denied-retry-was-ruled-on.md) tells. It shows the latest retry under the claim's edition, and the claim again if the ruling on that retry is unresolved. `--alike` passes over other claims on the policy that it was given.

**Test.** `TestOneAnswerClearsAClaimAndItsRetryFromTheAdjustersList`.
