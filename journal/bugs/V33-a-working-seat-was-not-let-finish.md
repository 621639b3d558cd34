# V33: an honest seat that was at work at the end of the patience was not let finish

**Found by** an independent review.

**How it showed.** An independent review staged three claims that needed one honest seat. Each ended blaming models that were slow "for longer than the contract's patience", though no fault had lasted so long.

**Causes.**

- A seat that had let three readings pass was no longer waited for ([V11](V11-divided-count-waits-for-the-away.md)). But liars who differ can have a count read three times in a few seconds, before a slow seat has had the time to speak.
- They can also have it read three times while that seat is away.
- With silent liars, a hearing's last chance ran from when it was first stuck. So a seat that came back ten seconds before the end of the patience had none.

**Fix.** A reading counts against a seat only if it lasted 20 s, after the seat was last back. And a seat that is back within the patience has its last chance from then.

**Tests.** `TestASlowSeatThatThreeReadingsDidNotWaitForIsLetFinish` and `TestASeatThatWasAwayForThreeReadingsIsLetFinish`, in `internal/hall`.

**Cost.** A liar that feigns a return just before the end of the patience holds a question for one more last chance, which is about half a minute.
