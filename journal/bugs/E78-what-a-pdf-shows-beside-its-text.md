# E78: a PDF's form fields, annotations and stamped scans were dropped, and it counted as whole

**Found by** an independent tester of the clients and connectors.

**How it showed.** A scan with the line "Scanned with CamScanner" was silent, and so was a form that had been filled in. A sentence that an annotation had struck out was paid, and its typed correction was not read.

**Cause.** Only a page's own text was read, and a page was taken for a picture only if it had none.

**Fix.** A field's value, a ticked or empty box, a typed note and a stamp's name are put where they stand on the page. Words under a strike-out are left out. A page with at most 300 bytes of text
marks the file as cut if pictures cover a quarter of it, or it has 200 shapes. If that file has no title, its first line stands for one, so that what it reports is still read. A form that only a script can show (XFA) is unreadable.

**Tests.** `TestFieldsAndAnnotationsAreReadWhereTheyStand` and `TestAScanWithAnImprintIsCut`.

**Cost.** A file with a cover picture, or a page that is only a chart, can report but cannot be silent. Of 127 files, mostly from the tests of pdfplumber and pypdf, 6 are newly cut, and none newly unreadable.

**Still open.** A picture of words that is small, or stands beside more text, cannot be told from a logo or a photograph. A line that is drawn through words is not told from a table's rule, and a stamp is known only by its name.
To doubt every picture and line would let hardly any PDF be silent, and would not stop a struck figure from being read. `TestWhatIsOnlyDrawnIsNotPassedOver` shows it.
