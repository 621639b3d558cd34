# READ15: Pages that say opposite things are read alike

A tester of the reader found it. A ticked and an empty box gave the same text, as did a ranking and a countdown.

**Cause.** Only an image in a table stood for anything.

**Fix.** `symbolOf` writes boxes, icons and chosen values, and items have their numbers.

**Test.** `TestAModelIsShownWhatAPersonSees`, `TestTheReaderGivesWhatChromiumShows`.

**Cost, and what was tried.** Roman numbers are written in figures. Numbers that a style's counter makes are not read.
