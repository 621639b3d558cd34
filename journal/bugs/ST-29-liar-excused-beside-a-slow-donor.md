# ST-29: after a recovery, one liar could cost a restored node its vote records and events

**How it showed.** An independent review staged a transfer after a recovery. The one honest disk had every record, but needed several turns. Another validator was still empty.
At its second turn a liar gave the rest of the history without votes or notices, and the node stored that.

**Cause.** Under the fix for [ST-11](ST-11-one-donor.md), empty donors count as lacking the records once a refused donor's turn has come round again, "and no other has helped". The code never asked whether another had.

**Fix.** It asks. They do not count if the others have given over 1,000 heights and results since that donor's last turn. Less than that is no help, or a liar could hold off the one honest disk by trickling.

**Test.** `TestALiarIsNotExcusedWhileAnotherDonorGivesTheRecords`, in `internal/node/snapshot`, fails without the fix. It also has the liar who trickles.

**Cost.** If the one honest disk lacks records that a liar has, that liar can hold the transfer to 1,000 heights and results in each round of turns.

**Left.** If the honest disk gives less than that in a round, as when it cannot be reached just then, it looks like a liar who only pretends to have the records. The restored node then goes without them. They stay on that disk.
