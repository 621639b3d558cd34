# PAGE4: the reader writes signs that the page does not show

A tester of the reader's fixes found it. A bullet became a minus, and empty boxes became ≤ and ✓.

**Cause.** The fixes of LEAD5 and READ15 took a sign's spacing from one rule, every font for Symbol, and an icon by the start of its name.

**Fix.** A width sets a sign apart, and spacing from another rule makes a dash unsure. In HTML the font must be Symbol. An icon's whole name must be known.

**Test.** `TestNoSignIsMadeUp`, `TestABoxOfWingdingsIsNoSignOfSymbol`.

**Cost, and what is left.** A PDF's characters for private use are signs only if their font is named Symbol. That may have been renamed, and a lost minus is worse than none. So a line with a figure after such a character is in the rest, and the file is cut.

**A second fix.** An unknown font's characters were still read as Symbol's, so a box became ≤. The test is `TestASignOfAnUnknownFontIsNoSignOfSymbol`.
