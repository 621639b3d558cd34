# LOG3: appeal windows ran out while every node was replaying

**Found by** a tester of the log.

**How it showed.** All nodes were killed after heavy load, with 4.5 s of a window left. Each gave an appeal 503 until the claim was final.

**Cause.** The halted log was restarted while the replicas were still replaying, and its empty blocks moved the clock.

**Fix.** A node helps to restart a halted log only once its replica has the newest block. It goes by its own replica alone, so nobody's word can hurry or delay it.

**Test.** `TestAHaltedLogWaitsForItsReaders`.

**Cost.** A restart of all takes as long as the replay of over two thirds.

**Left.** A node still needs a few blocks after the restart before it takes requests.
