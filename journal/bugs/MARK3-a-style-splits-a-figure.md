# MARK3: a style split a figure

A tester of the reader's fixes found it. 53 was read as "5 3", and denied. Signs and decimals were parted from their figures too.

**Cause.** The fixes of SHOW5 and SHOW6 took any rule that may leave room for a sure gap.

**Fix.** Such a rule only bears out a gap that the markup has. Elsewhere, and after a leading sign or beside a point, it cuts the page.

**Test.** `TestAMarkJoinsOnlyTheFigureThatItTouches`.

**Cost.** A dash or an item's number that only a style parts from a figure now cuts the page. No more of 330 real pages are cut.

**Room that is undone** at first still parted two spans. To doubt all room that any rule takes away would cut every page with `* { margin: 0 }`. So rules are ranked, for each property, by importance, layer and specificity.
Room is sure only if the rule that gives it outranks all that may take it away. Otherwise the page is cut, as it is on a tie. `TestRoomThatIsUndonePartsNoSpans` shows it. Sheets now keep the rules that take room away too.
