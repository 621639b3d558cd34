# READ18: Blank cells close up in `<pre>` and in PDFs

A tester of the reader found it. With a blank cell for rain, the low was taken for the high.

**Cause.** Spaces were folded.

**Fix.** They are kept under `<pre>` and `white-space: pre`. In a PDF, wide gaps are padded by position.

**Test.** `TestAModelIsShownWhatAPersonSees`, `TestPositionIsPartOfTheText`.

**Cost, and what was tried.** Padding counts toward a page's 32 kB. A file whose lines end in bare returns still ran together after the first fix.
