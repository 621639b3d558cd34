# DISK8: a stop under load made a node give up its store

A tester of disks and backups found it on real processes.

Handlers read a closed store, and every unknown error counted as damage. Damage now needs `durable.Corrupt`, `Close` waits for readers and refuses later ones, and the server waits up to 3 s for handlers. Tests: `TestAnUnknownErrorIsNoDamage`, `TestAClosedStoreRefusesReaders`.
