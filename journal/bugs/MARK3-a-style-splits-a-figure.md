# MARK3: a style split a figure

A tester of the reader's fixes found it. 53 was read as "5 3", and denied. Signs and decimals were parted from their figures too.

**Cause.** The fixes of SHOW5 and SHOW6 took any rule that may leave room for a sure gap.

**Fix.** Such a rule only bears out a gap that the markup has. Elsewhere, and after a leading sign or beside a point, it cuts the page.

**Test.** `TestAMarkJoinsOnlyTheFigureThatItTouches`.

**Cost.** A dash or an item's number that only a style parts from a figure now cuts the page. No more of 330 real pages are cut.

**Still open.** Digits in two spans are parted if a rule gives them room, though another rule undoes that. To tell takes a cascade, and to cut every such page would refuse ordinary rows of spans.
`TestRoomThatIsUndonePartsNoSpans` shows this, and is expected to fail.
