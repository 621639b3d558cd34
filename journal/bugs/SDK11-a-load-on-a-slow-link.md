# SDK11: a book never loaded over a slow link

**Found by** a tester of the SDKs.

**How it showed.** At 5 Mbit/s, none of 40,000 policies was made in four minutes.

**Cause.** 32 lots and their copies shared the link, so each was cut off at 20 s before any had arrived.

**Fix.** Lots and batches start one at a time. Each that takes under 2 s makes room for another, and one that takes over 8 s halves the room. That book now takes 35 s.

**Test.** `TestLotsGoOnlyAsFastAsTheLinkCarriesThem`. Python and TypeScript test only that the first lot goes alone. `TestBatchesGoSideBySide` asked for eight batches from the start, and now asks for eight after some quick ones.

**Cost.** A fast link loses five round trips. Where every receipt takes over 2 s, lots go one at a time.
