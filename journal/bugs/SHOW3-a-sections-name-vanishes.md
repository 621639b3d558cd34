# SHOW3: a section's name vanished if it was a button or a bold link

A tester of the reader found it. Two ports' closures stood under one name, and the wrong one was paid.

**Cause.** Only a heading's tag could name a section.

**Fix.** A lone button or short link right above own text is a linked heading too, unless it ends a menu. So is a term's linked value.

**Test.** `TestASectionKeepsItsNameInAnyMarkup`.

**Cost.** 24 of 330 real pages gain a labelled byline or a break. Their F1 is the same.
