# READ8: A header that begins with # makes the first row vanish

A tester of the reader found it. FDSN's text format, with one shock, gave none.

**Cause.** Its header was taken for a note, and the shock for the header.

**Fix.** The selector knows the row's columns. The last note is the header if only it has them, and a file with no rows must have them.

**Test.** `TestARowIsNotTakenForTheHeader`.
