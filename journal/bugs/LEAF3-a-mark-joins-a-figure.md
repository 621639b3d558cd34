# LEAF3: a small mark was joined to the figure before it

A tester of the reader's fixes found it. `12<cite>2</cite>` with a font of 9px read 122, and was paid. So it was with `<abbr>`, `<code>` and `<data>`, and with XBRL's tags.

**Cause.** The fix of [SEEN9](SEEN9-a-sheet-parts-digits.md) listed these among the tags that an editor leaves within a figure, as it did every tag with a prefix. And only a relative size counted as smaller.

**Fix.** Digits that meet at those tags are unsure. Only a word processor's prefixes join them, and other prefixed tags are spans. Any size of font may set a digit apart, except between two spans of one style.

**Test.** `TestAMarkOfItsOwnJoinsNoFigure`.

**Cost.** One figure with a part in such an element cannot report.
