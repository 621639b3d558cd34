# SEEN7: a quote that the page does not say was accepted

A tester of the reader found it. A justified PDF read "was … not" across a wide space, and a quote without the "not" was paid on. So was "53 Stunden" for "5,3 Stunden", and "> 53" for "< 53".

**Cause.** The fix of [MARK8](MARK8-columns-of-prose-are-mixed.md) took any wide space for a gutter. And the folding of a page dropped every comma between digits and every sign, and knew only ASCII's digits.

**Fix.** A line goes on in the one below only if it has three words with single spaces, which a justified line with wide spaces never has, and if neither of the two spans a gap of the other.
A quote passes over only words that belong to another such column.

A comma is dropped only before a group of thousands. Bounds, ticks, a leading point, and a minus after a colon, a bracket or a comma are kept, in any script, and a quote cannot begin just after a figure's minus or point.

**Test.** `TestAQuotePassesOverNoWordThatOnlyStandsApart` and `TestAQuoteKeepsWhatAFigureSays`.

**Cost.** A true quote is refused if it runs down a column past a paragraph of one line in the next, or through a line of under three words. The model is asked again, and may quote less, or write "…".

**Ruled out.** A gutter on each line is not enough: two justified lines can have their wide spaces one above the other.
