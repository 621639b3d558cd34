# ST-27: a failed sync of the store's directory ended a node with a panic

**Found by** a run with injected faults of the disk.

**How it showed.** Under injected faults, a node now and then ended with Pebble's stack trace and no message. It always restarted well, and nothing was lost.

**Cause.** Pebble syncs a database's directory after it has moved a marker, and panics if that fails. It moves one when it makes a database, a manifest or a backup. The faults that were called reads could fail any call, a sync too.

**Fix.** A failed sync of the directory of the results or of the shelf ends the node with "the store's disk failed", as a failed manifest does. In a backup's directory it fails only the backup.

**Tests.** `TestAFailedSyncOfTheDirectoryEndsWithAMessage` and `TestAFailedSyncOfABackupIsAnError`, in `internal/store/pebblefs`. Both panic without the fix.

**Cost.** None. The index of statements is a Pebble database too, and was left as it is: the node makes it again from the statements' file.
