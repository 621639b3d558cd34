# READ19: An entry with no link leaves its site silent

A tester of the reader found it. A report in an entry with no link left its site silent.

**Cause.** Such entries were dropped.

**Fix.** One that may be on the subject is a gap. A JSON Feed's `id` serves as its address.

**Test.** `TestEveryEntryOfAFeedIsJudged`.
