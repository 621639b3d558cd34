# READ17: Digits in neighbouring elements become one number

A tester of the reader found it. 31 with a footnote's link was read as 312.

**Cause.** Only two kinds of edge parted digits.

**Fix.** Every element's edge does, but for bare bold and italics, which a browser shows as one figure.

**Test.** `TestAModelIsShownWhatAPersonSees`, `TestTheReaderGivesWhatChromiumShows`.
