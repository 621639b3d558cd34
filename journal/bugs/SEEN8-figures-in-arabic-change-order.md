# SEEN8: figures in a PDF's Arabic and Hebrew changed their order

A tester of the reader found it. "2 500 000" read as "2 000 500", a win by 3–1 as 1–3, and "-$5" as "5$-". A figure moved to the start of an English line, and a narrow Arabic table was scrambled.

**Cause.** Several orders of writing are shown alike, and one was guessed. The table's page had wide gaps, so PDFium took it for vertical writing, and turned several rows round as one line.

**Fix.** Groups of digits are read in the one order that makes a figure. A line is in doubt if both do, if it has a score, or if a figure stands between two directions and the line and its page do not agree on which leads.
While such a page is read it is lent one very wide letter, which makes PDFium take its lines for level.

**Tests.** `TestFiguresAmongLeftwardWordsKeepTheirOrder` and `TestANarrowArabicTableIsNotTakenForVerticalWriting`.

**Cost.** A short range such as 8–10 looks like a score, and cuts the file. Such pages are read twice.
