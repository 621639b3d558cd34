# READ21: A listed address loses the query that names its article

A tester of the reader found it. `/notice?id=71` was fetched as `/notice`.

**Cause.** A query was kept only if two entries shared a path.

**Fix.** Only parameters that track readers are dropped.

**Test.** `TestEveryEntryOfAFeedIsJudged`.

**Cost, and what was tried.** An unknown parameter in a feed on another domain than its articles makes a gap.
