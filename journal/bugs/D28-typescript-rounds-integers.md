# D28: TypeScript rounded big integers in a proved result

**Found by** an independent review of the API and the SDKs.

**How it showed.** The sealed metadata had 9007199254740993, and the SDK gave 9007199254740992. Arguments and answers were read in the same way.

**Cause.** `JSON.parse` makes every number a double.

**Fix.** In a proved result, an integer that a number cannot hold is a `bigint`. Go keeps the sealed text, and Python's integers have no limit.

**Test.** "a proved result has the metadata that was sealed".

**Cost.** `JSON.stringify` refuses a `bigint`, as it already did for the amounts. Lists and totals, which are one node's word, still use numbers.
