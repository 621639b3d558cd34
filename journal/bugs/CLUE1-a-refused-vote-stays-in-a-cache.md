# CLUE1: one lying validator changed a payment, respelled results and split the network

**Found by** a review of the code, and then shown on real validators by a tester of its leads.

Also found as CLUE2 and CLUE13.

**How it showed.** A template paid for a duration of over three hours, and every site said three hours. One liar revealed 576,460,752,314,224 seconds, once. A later claim on another policy was paid 5,000 on four honest votes (CLUE1).
Under a `normalised` text, one vote for "KESSA Port!!" put that spelling into later results. A node that had restarted wrote "kessa port", so two restarts halted the network (CLUE2).
After a restart of all, each node took its store for damaged (CLUE13).

**Cause.** `unpackFields` kept each decoded statement in a table, under the bytes that it would be packed as. Only afterwards was the vote refused for having other bytes. The entry stayed, and honest votes then decoded to
the liar's value. The seconds had overflowed to 3h0m0.512s, which packs as three hours. The whole process shared that table, so the tests' restored hall had the same wrong entry, and agreed.

**Fix.** A statement whose bytes are not its own packing is refused before it can be kept. Seconds are bounded before they are multiplied. Each hall now [owns its caches](../restored-halls.md).

**Tests.** `TestARefusedVoteChangesNoOther`. The [general test](../restored-halls.md) finds it too.

**Cost.** One comparison for each statement that is not in the table.
