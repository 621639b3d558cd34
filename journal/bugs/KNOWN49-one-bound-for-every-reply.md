# KNOWN49: a lying node could cost a client hundreds of megabytes on any call

**Found by** a review of the limits, after [D78](D78-python-stays-at-a-dripping-node.md).

**How it showed.** A reply just within the limit took up to 900 MB in Go, even to a read of one question.

**Cause.** Every route had the bound that only a vote record needs.

**Fix.** Each SDK has a table of routes: 1 MiB for a question or a receipt, 8 MiB for a page, 32 MiB for a batch and its likes, and 64 MiB for vote records. Each has a count of values too.
A page of contracts left their editions out of its size, and so had no true bound. It now counts them.

**Tests.** `TestAReplyIsBoundedByItsRoute`, and its likes in Python and TypeScript.

**Cost.** None for true replies. A liar can still cost as much as before when it is asked for a record or an export, since a true one can be that large. In Python and TypeScript a batch may have as many values as before.
