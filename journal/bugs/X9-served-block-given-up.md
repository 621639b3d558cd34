# X9: a recovery gave up a block that a node with a current disk had served

**Fixed,** unless over two thirds of the validators fail at once. That is a [limit](#left).

**Found by** [an outside check](../outside-checks.md).

**How it showed.** In the outside check's plan `images`, all four validators were killed and two went back to old images. The third had kept its disk, and had just sent two events of block 344,
that appeals were lost. `tallyhall recover` went on from block 343 and warned of no loss. One event's id then meant another event, and the second was gone (rows `A20` and `A22`). No result or receipt changed.

**Cause.** A block was read before it was synced, so even a killed process could lose it. That was safe while the locks on it had it decided again. A recovery voids those locks.

**Fix.** A block is synced before it is read (`order/disk.go`).

**Tests.** `TestARecoveryKeepsAllThatWasReadAtADiskThatIsLeft`, in `internal/order`. It failed four times of four without the fix.

**Cost.** One more sync of the disk for each block, also while a node catches up. It was not timed.

## A block that only the lost disks had

One node can decide a block while the others have only voted for it. If that node had served from it and then lost its disk, with a third of the disks in all, the recovery gave the block up.

**Fix.** Nothing is told of a block until another has followed it. Over two thirds voted for that one, and each had synced the block before. So a recovery keeps it if any one of them is honest and brings its disk.
Events wait for the next block (`replica/archive.go`). A reply that shows what no seal covers waits for a second nonce, made after it was read (`api/sync.go`). Receipts and results always came with a later block's seal.
What a node gives only as it last saw it, such as its height and the standings, does not wait.

**Tests.** `TestABlocksEventsAreToldOnceAnotherFollowsIt` in `internal/node/replica`, `TestNothingIsToldOfTheLogsNewestBlock` in `internal/api`, and `TestARecoveryKeepsEveryBlockThatAnotherHasFollowed` in `internal/order`.

**Cost.** Events come a block later, which in an idle network can be a second. A read of anything unsealed waits for two nonces, where it waited for one.

An independent review found that a template was still read with no wait, since it never changes. But a recovery could give up the block that took it, and its name then go to other terms.
It now waits like the rest, so a node that is cut off no longer serves it. The test in `internal/api` has that route too. Such a node still serves an ended question, its record and its export.

## An id that meant another event

Where a recovery did give up a served block, the new block of that height used its events' ids again. A reader who came back with one skipped the new events in silence, and a webhook's receiver dropped them as repeats.

**Fix.** An id names its history: the millions of its last number come from the time of the last recovery before its block (`api/feed.go`). With no recovery, ids are as they were.
An id of another history gets 422, and a webhook that stood at one goes back to its last result.

**Test.** `TestAnEventsIDFromABlockThatWasGivenUpIsToldAndNotUsedAgain`, in `internal/api`. The test on real nodes of [ST-29](ST-29-liar-excused-beside-a-slow-donor.md) has a true recovery name the history.

**Cost.** The id has room for 999 names. So if one recovery gives up another, there is one chance in 999 that the two cannot be told apart.

An independent review found that one liar could then end any SDK's events from `now`. An SDK takes the earliest place that it is given for that, and the liar gave one that honest nodes refuse.
If that place gets 422, an SDK now begins at the result before it, so a liar can still only make events begin early. An id that the application gave is refused as before.
`TestALiarCannotHaveEventsFromNowRefused`, in `client`, and its like in the other two SDKs fail without that.

## A seq that meant another result

A result's id is its `seq`, which named no history. After a recovery that gave up results 3 and 4, the next two took those numbers. A reader who came back with 4 skipped both in silence, and a webhook's receiver dropped them as repeats.

**No fix can keep `seq` without gaps.** A reader who had the old 4 and one who has the new 4 send the same request, and need different replies. An id that named the history would not help those who keep the `seq`, as API.md tells them to.
No promise asks that there be no gap, and one asks that a `seq` mean one question.

**Fix.** The first result after a recovery is numbered from the recovery's time, at 100 to the millisecond (`replica/statements.go`). No earlier history can have got that far, even one whose own recovery was given up.
Its sealed statement says how many numbers were skipped, so a snapshot and a scrub still show that no result is left out. Once the results have passed over a `seq`, it gets 422 for events, for history and for a webhook, with the last that stands (`api/feed.go`).
All three SDKs end their streams with that refusal. A webhook that stood there waits to be replayed, since its receiver may have paid on a question that will end again. With no recovery, no byte of any format differs.

A liar could have put `now` at such a number, to have an SDK's events refused. They then begin from the start, which a liar could always bring about.

**Tests.** `TestTheSeqOfAResultThatWasGivenUpIsToldAndNotUsedAgain`, in `internal/node`, has real processes, a stream, a webhook, a snapshot and a scrub.
`TestALiarCannotPutNowAtAResultThatWasGivenUp` is in `client`, and its like in the other two SDKs.

**Cost.** Every recovery leaves a gap, since none can be sure that it lost nothing. From then on a `seq` has 15 digits, and `ended` in a node's status is the newest `seq` and no count.
The store then takes itself for large, and does without its deepest filters. That was not timed. A webhook also waits if the lost results that it passed were only other applications'.

A reader is told only once a new result has ended. One who is not told gets the new results all the same, so a question can come twice, with two results: from a lying node that does not refuse, unless it reads by an SDK's `stream`, or by a webhook whose own place was lost or behind.
That is a case of [two histories](../../docs/OPERATING.md#two-histories).

## What an independent tester of that fix found

**The 422 could name a place that skips results.** A first recovery gave up results 4 and 5. A second went on from a disk that the first had left out, so they stood again, and the first's results were undone.
A reader or webhook that had only the first's was told to go on from 5, and never got 4 or 5. The node named the last result that stands below the reader's, which need not be of the reader's history.
Now it names that only if the reader's `seq` is too low to come from a recovery after that result ended. Otherwise it cannot know where the histories part, and names 0 (`api/feed.go`).
That rests on a recovery's date being later than the results before it. The cost is one reading of all results. The test is `TestAReaderOfALostHistoryIsSentBackToAPlaceThatItShares`, in `internal/api`.

**Brightwater never booked again** once its last result was undone, since nothing moved its cursor back. `brightwater rewind` now has it read all results again.
It marks the results that are gone, books those that it lacks, and does not pay a question that has paid before. The test is `TestTheBooksGoOnAfterARecoveryAndPayNoQuestionTwice`, in `examples/brightwater`.

An independent tester of that fix had a watch find an undone incident again under a new id, which was booked as a second payout. Payouts on such a policy are now held for a person, for good.
The tester also showed that an open claim which the recovery lost was never sent again if the last result stood, and was struck out if its policy was lost too. Open claims are now sent again from time to time,
and no refusal of that strikes one out (`TestAClaimThatHasItsReceiptIsSentAgainWhileItIsOpen`).

**The overview's `latest` had nothing from before a recovery,** since it counted back from the newest `seq`. It now walks back through the results: `TestTheOverviewHasResultsFromBeforeARecovery`, in `internal/api`.
The explorer's results a second leave the jump out too. That has no test.

**One liar could hide the 422 from an SDK's stream,** by serving the new results from the undone `seq`, so a question could be booked twice. The tester saw this by reading. Such a result names an earlier one than the reader's last as its owner's result before.
That is also so if the reader began at another owner's `seq`, so it cannot just be refused. Now, if it comes after a recovery, over a third of the nodes must serve it, and no honest one does from an undone `seq`.
It costs such a reader those visits, once. `TestALiarCannotHideThatAStreamsLastResultIsUndone` is in `client`, and its like in the other two SDKs.

## Left

If over two thirds of the validators lose their disks, lie or are left out, a recovery can give up blocks that were served, and cannot show whether there were any.

**No recovery can then keep them, or tell that they are lost.** Of four validators, one stops after block 10. In one run the others stop there too, and in another they decide block 11 and serve it. Then all three lose their disks.
All that is left is the same in both runs, byte for byte. Serving a block later does not help: a log that goes on with one validator away must serve what that one lacks. Nor does refusing such a recovery bring the block back.

So only the applications know. `recover` now says at its first stop, and when it has finished, that the next block may have been served, and the guide says how to find that in an event's id and what applications should then do.

## How it ended

Those two runs make it a limit. Every block of the disk that is left is kept, and the next names another history: `TestABlockThatOnlyLostDisksHadIsReplacedUnderAnotherHistory`.
A reader who had more gets 422: `TestTheSeqOfAResultThatWasGivenUpIsToldAndNotUsedAgain`.
