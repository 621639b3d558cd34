# LEAD9: `recover` deleted the only copy of results

A tester of disks and backups found it on real processes.

A store ahead of the plan was marked as damaged, and deleted once the node caught up. It now goes to `data/kept`. Its results are kept, but not served. Test: `TestWhatWasSetAsideBeforeARecoveryIsKept`.
