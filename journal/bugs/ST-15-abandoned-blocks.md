# ST-15: a node restored after a recovery took the blocks that had been given up

**Found by** an independent review of storage.

**How it showed.** A validator lost its machine some time after a recovery, and came back with its keys alone. A liar handed it the abandoned blocks, which are truly signed, and it took them.

**Cause.** Recoveries were kept only in the file `signed`, which no backup has, and no peer could prove one.

**Fix.** Every header lists the recoveries below it ([N2](N2-replay-after-recovery.md)), so any decided block proves them. The operators' endorsements would not have done:
a plan can be endorsed and then dropped, and a liar could later show it to void a live history.

- A node with no mark, a newcomer, and one that has not voted for over a minute take no block and no epoch until more members than can be liars have shown them their newest header (`order/restart_sync.go`).
  Our first version took epochs meanwhile. A change that had been given up could then make the node believe that it was removed, and destroy its shares.
- A node that took no part learns of the recovery from the first block after it, notes it in its mark, and votes again.
- If it already holds blocks that were given up, it halts and says so. It does not throw them away, since they may be the only copy.

**Tests.** `TestANodeRestoredAfterARecoveryIsNotFedWhatThatGaveUp`, `TestANodeRestoredAfterARecoveryIsNotFedAChangeThatItGaveUp`, `TestANodeThatWasOffForARecoveryIsNotFedWhatThatGaveUp`, `TestAFounderThatStartsLateSyncsItsRecoveriesToo`, `TestNodesThatWereAllOffForLongSyncRecoveriesWithEachOther`, `TestANodeThatMissedARecoveryFollowsIt` and `TestANodeWhoseBlocksWereGivenUpStopsAndSaysSo`.

**Cost.** Such a node catches up only once it has reached over a third of the validators, which takes a connection to each. That was not measured at 400. One that took no part cannot vote for the first block after a recovery.

**Left.** A validator that runs on through a recovery, cut off from all but liars, follows the old history until a peer shows it the new. It cannot tell that from having been the last to hear
of those blocks, which it may hold already.

## Two who had missed it

An independent review broke the briefing. Of seven, two were off for the recovery. One of them and two liars made three answers for the other, which then took the abandoned blocks. So did a node with no mark.

An answer now says whether its sender has been briefed itself. A briefing ends on more such answers than can be liars, or on over two thirds of any kind, among whom some honest one took part.
`TestTwoNodesThatMissedARecoveryDoNotSyncRecoveriesWithEachOther` shows it, and `TestNewcomersAndNodesThatWereOffSyncRecoveriesWithEachOther` that a network which was all off still starts.

**Cost.** After the whole network has been off for over a minute, nobody catches up until over two thirds are back with their marks. The log needs as many.

## In a second recovery

`recover` drafts a plan again as each holding comes, and kept the epochs that it had seen. If a liar's came first, with a change that the last recovery had given up, a wiped node could prove no true block after that,
and drafted a plan from the abandoned history. A draft now keeps no epoch (`TestAHoldingThatComesFirstDoesNotSpoilASecondRecovery`).
