# ST-66: the statements' index had a key that its tables may not hold

**Found by** the project's own tests, under the race detector.

**How it showed.** `TestAKeeperThatLeftWhileItWasOffHandsItsTextsOn` waited out its four minutes, in eight runs of eight. The keeper had panicked inside Pebble as it closed its index.
The tests of `internal/api/statements` panicked too.

**Cause.** The fix of [ST-60](ST-60-a-flipped-bit-in-a-footer.md) gave the index Pebble's newest tables. Those may hold no empty key, and the index kept its progress under just that one.
Pebble checks this only under the race detector. An ordinary build could still panic in a compaction after an erasure, as `TestAnErasureThatIsConfirmedErases` did twice in about 80 runs.
With the fix, about 160 runs had no panic.

**Fix.** The key is one zero byte, and every scan starts after it. An index that has the empty key is made again from the file of texts.

**Tests.** `TestTheIndexHasNoEmptyKey`, in `internal/api/statements`, fails without the fix in either kind of build.

**Cost.** A node reads its file of texts once more, after the upgrade.
