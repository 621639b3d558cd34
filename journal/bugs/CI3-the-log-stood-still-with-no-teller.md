# CI3: the log stood still when no teller could be reached

**Found by** CI, once, on a busy machine. It is open.

**How it showed.** Thirteen nodes could each reach only their neighbours. They stayed at the prevote of height 2, round 0, until the test gave up.

**Cause.** Not traced. It may be older than the fixes of LOG7 and LOG9, which touched that code.

**Test.** `TestBlocksAreDecidedWhenNoTellerCanBeReached`, which usually passes. It is marked as a known bug, so it guards nothing until this is fixed.
