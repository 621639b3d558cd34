# SHOW1: a printed table lost its rows on its second page

A tester of the reader found it. Each cell had a line of its own, so a low was paid as a high.

**Cause.** PDFium guesses where lines end, and on a page with only a sparse table it guessed wrongly.

**Fix.** Lines end by where their letters stand.

**Test.** `TestLinesEndWhereTheirLettersSay`.
