# ST-30: one lie in a roll call kept a rebooted network waiting after the liar had stopped

**Found by** an independent review.

**How it showed.** An independent review rebooted six validators of seven. The seventh claimed a lock that no polka bore out, and then answered truly. The log stayed halted, though every member was back.

**Cause.** Under the fix for [ST-7](ST-7-old-image.md), a node waits while a lock is not borne out. But its roll call counted that answer as given, and did not ask again.

**Fix.** Such an answer does not count, so its member is asked again.

**Test.** `TestALieInARollCallDoesNotOutlastItsLiar`, in `internal/order`, hangs without the fix.

**Cost.** None. A liar that goes on lying still keeps the rebooted waiting for their operators' word, as it could by staying away.
