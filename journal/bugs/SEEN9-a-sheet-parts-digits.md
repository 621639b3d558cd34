# SEEN9: digits that a sheet sets apart were joined

A tester of the reader found it. `12<b>7</b>` was read as 127, and paid, if a sheet set the 7 apart on only some screens, or by `grid-gap`, `flex-flow`, `vertical-align` or `top`.
A lead was the reverse: `1<nobr>2</nobr>` and `1<o:p></o:p>2` read "1 2".

**Cause.** Room on some screens counted as none, and the list of properties was short. Every tag that was not listed made a gap.

**Fix.** Room that a rule may give leaves the figure unsure, which cuts the page. So does a digit that is raised, shrunk, moved or framed, if it would otherwise be joined. Tags that show nothing make no gap, and a custom element is treated as a span.

**Test.** `TestDigitsThatAStyleMaySetApartAreNotJoined` and `TestATagThatShowsNothingSplitsNoFigure`.

**Cost.** One figure with a part in such an element cannot report.
