# SHOW7: an article in plain sight was taken as hidden

A tester of the reader found it. With `html{font-size:1px}`, or a rule for an open popover, the page was unavailable.

**Cause.** A font's size was taken to hide all that an element holds, and an unknown state to match. The fix of OLD3 laid both bare.

**Fix.** A size is inherited only as far as an element that surely has its own. States that take a visitor or a script are false.

**Test.** `TestOnlyTextWhoseOwnFontIsASpeckIsHidden`.
