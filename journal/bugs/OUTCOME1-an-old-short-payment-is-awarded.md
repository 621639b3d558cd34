# OUTCOME1: a result of rules 4 that was paid short for a doubtful date shows as awarded

**Found** while the upgrade from rules 4 was built.

**How it shows.** A loss is known only by a day on which its limit was raised from 40. Rules 4 awarded it 100, and paid the 40 that was sure. Its `outcome` is `awarded`, so nothing tells the claimant that a claim with the hour could bring more.

**Cause.** An outcome is worked out from the sealed result. Rules 4 sealed no note in that case, so the result has the bytes of one that met its limit. Rules 5 add `beginning_in_doubt`.

**It is open, and no limit.** A sealed result cannot change, but the vote record and the policy's history tell the two apart. The SDKs would have to fetch and check those.
They could also call every old result unresolved that has a span and was paid less than its award. That would mislabel those which only met a limit or a deductible.

**Test.** `TestAnOldResultThatWasPaidShortForItsDateIsUnresolved` is expected to fail. Its result is written by hand, after the code of rules 4.
