# OUTCOME1: a result of rules 4 that was paid short for a doubtful date shows as awarded

**Found** while the upgrade from rules 4 was built.

**How it showed.** A loss is known only by a day on which its limit was raised from 40. Rules 4 awarded it 100, and paid the 40 that was sure. Its `outcome` was `awarded`, so nothing told the claimant that a claim with the hour could bring more.

**Cause.** An outcome is worked out from the sealed result. Rules 4 sealed no note in that case, so the result has the bytes of one that met its limit. Rules 5 add `beginning_in_doubt`.

The code of rules 4 shows a second way. A loss with an exact date, which may or may not be one incident with a vaguely dated one, was paid less what that one had had. Its note was `paid_difference`.

**Fix.** A result is `awarded` only if its proof shows that. One that has either shape is `unresolved`, unless it has the note `any_beginning`. Rules 5 seal that note when no better date would bring more. No old result changes.

| option | why not |
|---|---|
| The SDKs read the vote record, which says how much was doubted | A result outlives its record, and the second way is not in it. |
| The upgrade works out which results were short, and nodes say so | A lying node could leave that out. So the SDKs would still need this rule for a result that comes alone. |
| A new field in the result gives its rules | The SDKs that are in use would refuse the longer layout. |

**Cost.** Old results of those shapes that were owed no more are `unresolved` too. That is [OUTCOME2](OUTCOME2-an-old-limited-payment-is-unresolved.md).

**Tests.** `TestAnOldResultThatWasPaidShortForItsDateIsUnresolved`, whose result is written by hand after the code of rules 4, and `TestOnlyANewResultSaysThatItsBeginningMadeNoDifference`. All three SDKs are held to seven more cases in `docs/vectors.json`.
