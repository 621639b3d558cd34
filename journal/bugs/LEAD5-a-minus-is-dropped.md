# LEAD5: a minus sign is dropped, and minus 12 is paid as 12

A tester who followed others' leads found it. Minus 12 paid the bracket of 12 to 13.

**Cause.** Signs from a style, an image or the font Symbol were dropped.

**Fix.** All three are written. A figure after a sign that cannot be known moves its line to the rest, and cuts the page.

**Test.** `TestAModelIsShownWhatAPersonSees`, `TestAFigureAfterAnUnknownSignCannotReport`.

**Cost, and what was tried.** An icon font's character that a style adds is known only by its class, since clocks and calendars stand before most dates.
