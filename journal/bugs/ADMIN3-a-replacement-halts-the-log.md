# ADMIN3: new keys were handed in before their node ran, which halted the log

**Found by** a tester of administration, who replaced one validator's keys while another of the four was off.

**Cause.** `change join` waited for the nodes of added validators, and not for those of replaced ones.

**Fix.** It waits for both. It does not wait where the old node still holds the card's address, since the new one cannot start there, nor for one who is named with `--away`.

**Test.** `TestNewKeysAreHandedInOnlyOnceTheirNodeRuns`.

**Cost.** Stolen keys count until the new node runs, unless the operators give `--away`.
