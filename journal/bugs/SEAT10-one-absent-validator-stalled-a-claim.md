# SEAT10: one absent validator stalled a clear claim for its whole patience

**Found by** a tester of hearings.

**How it showed.** One validator of four was down, and another saw one more row or article than the rest. All three gave one answer, and it waited for an hour.

**Cause.** The cure of LIAR4 held a count open while the missing could change whether an article spoke. That was waited out like any fault, and applied to rows too.

**Fix.** Rows are never contested. For an article the count goes on after 30 s, once all who are present have answered.

**Test.** `TestAnAbsentSeatDoesNotStallAClaimOnAnArticleThatOneHasSeen`.

**Cost.** If honest seats are away for that long, liars and a slip may decide whether an article is remembered to have spoken.
