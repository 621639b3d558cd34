# SHAPE3: a minus that a style draws was lost, or made up

A tester of the reader left it as a lead. -12 was read as 12 if its sign was a rarer dash, came from a variable, stood on a list's item, or was drawn on only some screens. So it was if a later rule gave another sign. A dash that a gap set apart became a minus.

**Cause.** Only the last rule's text was asked whether it was a minus, and whatever was not believed was left out without a trace.

**Fix.** If any rule may draw a minus that is not written, a figure after it cuts the page. So do digits on both sides of anything that is left out.

**Test.** `TestADrawnSignIsReadOrItsLineCannotReport`.

**Cost, and what is left.** No more of 330 real pages are cut. A dash that is set apart from a list's item is still taken for its bullet.
