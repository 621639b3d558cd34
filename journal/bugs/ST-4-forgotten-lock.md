# ST-4: a node that lost its data forgot its lock at its next restart, and the log forked

**Found by** an independent review of storage.

**How it showed.** A node precommitted X in round 0 and nothing in round 1, and lost `data/`. It heard both rounds again, without the polka, and was rightly barred. After one more restart it voted for Y, and with one liar two blocks were decided at one height.

**Cause.** The signer believed that consensus remembered everything if the replay asked for the mark's last signature. Notes that were made after the loss lead there too.

**Fix.** The mark keeps the precommit that locked the key. The node may sign again at that height only if the replay asks for that very precommit, which shows that consensus holds the lock.

The notes do not say which majorities consensus was told of. So a node that had locked on a polka that a double voter hid was barred after a plain restart. The replay is now told to expect the polka of the mark's lock.

**Tests.** `TestARestartDoesNotMakeANodeWithOldDataForgetItsLock` and `TestAPlainRestartKeepsALockThatADoubleVoterHid`, in `internal/order`.

**Cost.** The file `signed` has a new field, of about 250 bytes a line.
