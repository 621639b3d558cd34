# ST-17: a flipped bit in the mark silenced a node that said it voted

**Found by** an independent review of storage.

**How it showed.** One bit made the height in `signed` larger. The node then refused every signature, though its status said that it voted. With one other node down, the log halted, and nobody said why.

**Cause.** The mark had no checksum.

**Fix.** Each line ends with a checksum, and a mark that fails it counts as lost: the node votes again once the log has added a block without it.
A last line that is sound but for its newline now counts too. It was taken for a torn one, so a flipped bit there took the mark back by one signature.

**Tests.** `TestAFlippedBitInTheSignStateDoesNotSilenceANode`, and `TestNoFlippedBitTakesASignStateBack`, which flips every bit in turn. Both are in `internal/order`.

**Cost.** The format of `signed` has changed, and one of the old format counts as lost.
