# PRESS14: an aftershock denies a main shock that has left the week's feed

A tester of the way from a page to a vote found it. **It is open.** A claim for 8 June was made on the 15th, when the feed had lost that morning's shock of 7.1. It was denied on an aftershock of 4.8.

**Cause.** Nothing asks whether rolling data reaches back to the time that a claim is about. The example's `silent` sees only the rows that `where` keeps.

**Why it is not mended.** The example alone cannot tell a feed that has rolled from a catalogue that was asked for one day, since neither has an older row. A source must be able to declare that it rolls, and a denial must then need an older row.

**Test.** `TestAnAftershockDoesNotDenyAShockThatHasLeftTheFeed`, which is expected to fail.
