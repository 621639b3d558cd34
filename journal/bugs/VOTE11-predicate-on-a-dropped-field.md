# VOTE11: identical answers disagree, since a predicate runs on a dropped field

Found by a tester of votes and appeals. Everyone answered `closed: false`, and the validators disagreed.

**Cause.** A predicate ran on the blank value of a dropped field.

**Fix.** A field that both answers drop is not compared.

**Test.** `TestAnswersThatMeanTheSameSettle`.
