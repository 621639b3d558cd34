# Y12: a window passed before any validator had seen it

**Found by** an independent review of payments, waiting and restarts.

**How it showed.** Every hall was stalled behind consensus, which went on with empty blocks. An answer was accepted and became final meanwhile.

**Cause.** The network's clock waits only for blocks that need a seal, and one that opens a window needed none.

**Fix.** A block that accepts an answer or decides an appeal is sealed. The clock then waits for it, and the window does not close until that seal has come, however short it is.

**Tests.** `TestAWindowPassesBeforeAnyValidatorHasSeenIt`, the kernel's oracle, and the planted fault "a window passes unseen".

**Cost.** Up to one more seal for each acceptance and appeal, on a quiet log.
