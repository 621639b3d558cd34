# E78: a PDF's form fields, annotations and stamped scans were dropped, and it counted as whole

**Fixed.** See [how it ended](#how-it-ended).

**Found by** an independent tester of the clients and connectors.

**How it showed.** A scan with the line "Scanned with CamScanner" was silent, and so was a form that had been filled in. A sentence that an annotation had struck out was paid, and its typed correction was not read.

**Cause.** Only a page's own text was read, and a page was taken for a picture only if it had none.

**Fix.** A field's value, and a ticked or empty box, are put where they stand on the page. A typed note, a stamp's name and words under a strike-out join the rest, as below. A page with at most 300 bytes of text
marks the file as cut if pictures cover a quarter of it, or it has 200 shapes. If that file has no title, its first line stands for one, so that what it reports is still read. A form that only a script can show (XFA) is unreadable.

**Tests.** `TestFieldsAndAnnotationsAreReadWhereTheyStand` and `TestAScanWithAnImprintIsCut`.

**Cost.** A file with a cover picture, or a page that is only a chart, can report but cannot be silent. Of 127 files, mostly from the tests of pdfplumber and pypdf, 6 are newly cut, and none newly unreadable.

**What the fix caused,** as an independent tester found. A file of 1 MB that named one long note 250 times took 3.9 GB. Now 1 MiB of annotations' words, and 20,000 annotations, parts of them and objects, are read in a file, and one with more is cut (`TestAnnotationsAreBounded`).
A reader's sticky note, a note on a layer that was off, and one whose appearance showed other words, were paid as the file's own. Now any remark, anything on a layer, and a typed note or a stamp with an appearance of its own, joins the rest
(`TestWhatMayBeOutOfSightOrAReadersJoinsTheRest`). Editors give most typed notes an appearance, so a claim that turns on one waits. A drop-down was read as its code, and is now read as its label. A value that is also printed under its field is read once,
and letters beyond U+FFFF are kept.

Another independent tester found that a reader's strike-out, or one with no opacity, still had a true claim denied, and that a typed note with no opacity was paid. Nothing shows who made a mark, so now only a field is the file's own.
Every typed note and stamp joins the rest. Struck words stay out of the text, and their lines join the rest as they were printed, since a rest can only add words (`TestALineThatIsStruckOutWholeJoinsTheRest`).
The cost is that a claim which turns on an author's own strike-out or note waits, as the sentence in the first case above now does. A file whose every word is struck out is unreadable.

That tester also found that each mark was held against each letter. A file of 346 kB, with 210,000 letters and one note named 19,000 times, held each node's turn for PDFs for 30 s, and other applications' claims ended undetermined.
Now a file is cut at the page where marks times letters pass 50 million. That page is read without its marks, or not at all if one is a strike-out (`TestPlacingMarksAmongLettersIsBounded`). On four real nodes those claims then took under 3 s.

## Appearances, and marks past a bound

A field whose value was 53 and whose appearance showed 31 was read as 53. A stamp that showed a correction was read as its name. And a file that was cut at a bound on its marks could still report, though an unread mark struck the report out.

**Fix.** The words of an appearance are now read. What a typed note, a stamp or a watermark shows joins the rest, beside what it states. If a text field or a drop-down shows other words than its value, neither is believed, since viewers differ on which they draw.
Both join the rest, and the file is cut, so that their absence is not silence. A value that is only formatted, such as "$1,250.50", is believed. A file that passes any bound on its marks is now unreadable, where above it was cut.

**Tests.** `TestAFigureThatAViewerWouldNotShowIsNotBelieved`, `TestAValueThatIsOnlyFormattedIsBelieved` and `TestAnnotationsAreBounded`.

**Cost.** A claim waits if it turns on a field that is rounded, is a percentage or a date in another form, or has a stale or garbled appearance. Such a file cannot be silent.
Of 498 readable files from the tests of pdfcpu, pdfplumber and pypdf, none is newly unreadable, and 13 are newly cut. All of those are forms from pdfcpu whose appearances have garbled letters. 40 more have new lines in their rest, mostly a placeholder such as "dd.mm.yyyy".
An appearance that nests drawings can keep the reader busy until its deadline, as a page's own drawings can.

An independent tester then found that "1/2" passed for a formatted 12, and "5:30" for 530, while a row of boxes that showed its value "53.5" was doubted. Now a slash, a colon, a bracket and a hyphen after a digit count, and spaces alone do not.
Only a value of seven digits or more may be grouped by hyphens, as a telephone's number is. The test is `TestTheSameDigitsMayBeAnotherFigure`. The cost is that a time or a date which is kept as bare digits is doubted.
That fix took the minus of "£-1,250,000" for such a hyphen, and doubted 555-123-4567 if it was shown as "(555) 123-4567". Now a grouped number must begin and end with its digits, and a value of three or more parts may be shown with other marks between the same parts.

**Left at the time.** A picture of words that is small, or stands beside more text, cannot be told from a logo or a photograph. A line that is drawn through words is not told from a table's rule.
To doubt every picture and line would let hardly any PDF be silent, and would not stop a struck figure from being read. `TestWhatIsOnlyDrawnIsNotPassedOver` shows it.
Likewise a stamp that draws its words as a picture is known only by what it states. So is a field whose appearance has no words, since programs that fill in forms often leave that blank for the viewer to draw.

## How it ended

A level line through the middle of letters strikes them out, and a PDF with a picture, handwriting or a stamp that draws no words is unclear, unless `ignore` has `img`.
See `TestWhatIsOnlyDrawnIsNotPassedOver` and `TestAPDFWithAPictureIsUnclearUnlessPicturesAreIgnored`.

That left the guess that any other drawing means nothing. It is gone:

- A slanted, curved or upright stroke through a letter puts every line that it spans in the rest. So does an opaque box that is painted over letters, and an annotation that is a line, a shape, handwriting or a redaction.
- A drawing that is not a rule, a box or a bullet counts as a picture, since it may be a word. So does paint that is clipped to such a shape.
- A word is struck whole. A line through the 5 of 53 used to leave a 3.

The tests are `TestAFigureUnderASlantedStrokeIsNotOwnText`, `TestAStrokeAcrossAParagraphTakesItsShortLinesToo`, `TestNoPartOfAStruckFigureIsLeft` and `TestOnlyRulesAndBoxesAreNoPicture`.

**Cost.** A logo that is drawn now needs `ignore: img`, as one that is a picture does, and so does a diagram or a table with a diagonal. Of 44 files, mostly from the tests of pdfcpu, 13 had no picture, and 4 of those now have one: two for a logo and two for diagrams.
None is newly unreadable. A figure that is built of separate rules or boxes alone, as on a digital clock, has the bytes of a small table, and is passed over.
