# ST-29: after a recovery, one liar could cost a restored node its vote records and events

**How it showed.** An independent review staged a transfer after a recovery. The one honest disk had every record, but needed several turns. Another validator was still empty.
At its second turn a liar gave the rest of the history without votes or notices, and the node stored that.

**Cause.** Under the fix for [ST-11](ST-11-one-donor.md), empty donors count as lacking the records once a refused donor's turn has come round again, "and no other has helped". The code never asked whether another had.

**Fix.** It asks. They do not count if the others have given over 1,000 heights and results since that donor's last turn. Less than that is no help, or a liar could hold off the one honest disk by trickling.

**Test.** `TestALiarIsNotExcusedWhileAnotherDonorGivesTheRecords`, in `internal/node/snapshot`, fails without the fix. It also has the liar who trickles.

**Cost.** If the one honest disk lacks records that a liar has, that liar can hold the transfer to 1,000 heights and results in each round of turns.

**Left.** `TestALiarIsNotExcusedWhileTheDonorWithTheRecordsIsSlow` is expected to fail. If the honest disk gives less than that in a round, as when it cannot be reached just then, the restored node goes without the records. They stay on that disk.

No rule of waiting mends that. Take three donors: one lacks the records, one is empty, and one is silent. Either the first is the one honest disk and the third lies, and then the transfer must end, or the log stays halted.
Or the first lies and the third is honest and slow. The asker hears the same in both cases, however long it waits. Counting any progress as help would serve a donor that is only slow, but a liar could then keep the log halted for a round of turns at each height.
A true fix would fetch the missing records later, from whoever has them. That was not built.
