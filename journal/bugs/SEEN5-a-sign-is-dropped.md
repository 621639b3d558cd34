# SEEN5: a sign was dropped without a trace

A tester of the reader found it. A minus in a span that one rule hides and another shows was lost, and minus 54 was paid as 54. So were drawn brackets, arrows and currencies on which rules differ, a minus before "CHF 54", and one in an element's own variable.
Its leads were a list's ✗ from `::before`, `::marker` or `list-style-type`, a counter's value, and a figure in a drawing.

**Cause.** Only a drawn minus or bound was noted when it was left out. A doubted sign in the markup was kept only if doubted words followed it.

**Fix.** Every sign that is left out goes through `leaveOut`, whether markup or a style gives it. It garbles the line if it stands beside a figure, or is a tick. That line joins the rest, and the page is cut.

**Test.** `TestNoSignIsLeftOutWithoutATrace` and `TestAnItemLosesNoTickAndNoNumber`.

**Cost.** A page is cut though its sign is in fact hidden, and so is one whose list has ticks for bullets by `list-style-type`. None more of the 330 real pages is.

**Ruled out.** Cutting for a sign anywhere on a line with a figure, since most hidden dashes only part a byline from its date. Counting every variable's ticks on the whole page, since one would cut each line with an icon.
