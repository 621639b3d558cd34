# D19: streams and webhooks skipped events in silence after a snapshot

**Found by** two independent reviews, one of the API and the SDKs and one of storage, and by an independent check of the promises from outside.

Also found as ST-14 and X6.

**How it showed.** In three independent reviews, a node that had been off for longer than `keep_log`, or had lost its disk, answered 200 without the events of that time. One webhook lost 981.
Among them was `question.accepted`, from which a payer learns that it may appeal.

**Cause.** No seal covered the events that are not results, so no snapshot brought them, and the feed read over the gap.

**Fix.** They are sealed, and come with the history. Each node chains the digests of its notices, and the next sealed height has that chain beside its total, so no block is sealed that was not before.
A donor lists the digests in its heading and then sends each notice. One that is changed, left out or denied shows as a lie. As with vote records, an asker does without them only if they are older
than it keeps, or more donors lack them than could all be liars. Refusing cursors from before the gap would have been less work, but once every disk had been replaced no node would have had the events.

**Tests.** `TestEventsOutlastASnapshot` and `TestEventsAreNotSkippedInSilenceAfterASnapshot`, on real processes. The snapshot's own stage now has notices, so `TestNoLieGetsThrough` tells each of its lies
at those frames too, with two new lies, and every rescue must end with all of them. The outside check's row A22 held in one run of seven validators under every kind of fault.

**Cost.** Each notice is encoded and hashed once more, and snapshots are larger by them. What a notice holds is now part of the rules. The formats of seals' totals, levels, checkpoints and snapshots have changed.

**Left.** Events still expire with the votes, by each node's own `keep_records`, and a cursor from before that gets only the results.
