# N3: whoever could write to the folder made founders join a network whose key was theirs

**Found by** an independent review of keys and seals.

**How it showed.** A stranger left its own `change.json` beside the founders' true charter, and each `found join` made a validator of the stranger's network. Swapping the charter
between two reads did the like in 143 of 500 tries.

**Cause.** The command compared one read of the folder with its own charter, and then opened the folder afresh.

**Fix.** Whoever knows which charter it means compares the id of what it has opened (`openOnly` in `founding/folder.go`). That serves `found join`, `found charter`, `change propose`, and closing a round.

**Tests.** `TestFoundJoinAttendsOnlyItsOwnCharter` and `TestFoundJoinIsNotFooledByASwappedCharter`. The review's script, with the real commands, now ends with the founders' refusal.

**Cost.** None.
