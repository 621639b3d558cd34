# Y20: three ways in which a healthy watch never claimed what was owed

**Found by** an independent tester of the core.

**How it showed.** On real validators, each watch said `ok` and opened no claim, and a claim by hand was paid in full.

| case | cause | fix |
|---|---|---|
| The sites corrected only a text that the award reads. | `weigh` compared answers without their judged text. | Such a text counts as a correction within the tolerance. Its wording need not be the same from check to check. |
| Two policies had one address on 1 January 2000, and different ones today. The second was held against the first's finding. | A watch was named by its subject on that one day. | If the subject reads `today`, the name also has the params and args that it reads (`Case.Course`). |
| A watch was given another value of an arg that only the award reads. | The subject was the same, so only its pace was looked at. | Any change to a watch has the policy held against the finding. |

**Tests.** `TestAWatchFollowsACorrectionToATextThatItsAwardReads`, `TestPoliciesShareAWatchOnlyIfTheirSubjectsAreTheSameOnEveryDay` and `TestAWatchWhoseArgsAreChangedIsHeldAgainstTheFinding`, in `internal/hall`.

**Cost.** Where an award reads text and the models word it in many ways, a watch can have a sure hearing, and go through its policies, after every third check.
Two policies whose subjects read `today`, and happen to be the same in spite of different params, now have a check each.

**What failed.** Taking a text for news at once if it changes the checked policy's award. A check has no cover, by design, so every answer is worth nothing to it.
