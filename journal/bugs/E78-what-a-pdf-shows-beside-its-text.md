# E78: a PDF's form fields, annotations and stamped scans were dropped, and it counted as whole

**Found by** an independent tester of the clients and connectors.

**How it showed.** A scan with the line "Scanned with CamScanner" was silent, and so was a form that had been filled in. A sentence that an annotation had struck out was paid, and its typed correction was not read.

**Cause.** Only a page's own text was read, and a page was taken for a picture only if it had none.

**Fix.** A field's value, and a ticked or empty box, are put where they stand on the page. So are a typed note and a stamp's name, unless they are in doubt, as below. Words under a strike-out are left out. A page with at most 300 bytes of text
marks the file as cut if pictures cover a quarter of it, or it has 200 shapes. If that file has no title, its first line stands for one, so that what it reports is still read. A form that only a script can show (XFA) is unreadable.

**Tests.** `TestFieldsAndAnnotationsAreReadWhereTheyStand` and `TestAScanWithAnImprintIsCut`.

**Cost.** A file with a cover picture, or a page that is only a chart, can report but cannot be silent. Of 127 files, mostly from the tests of pdfplumber and pypdf, 6 are newly cut, and none newly unreadable.

**What the fix caused,** as an independent tester found. A file of 1 MB that named one long note 250 times took 3.9 GB. Now 1 MiB of annotations' words, and 20,000 annotations, parts of them and objects, are read in a file, and one with more is cut (`TestAnnotationsAreBounded`).
A reader's sticky note, a note on a layer that was off, and one whose appearance showed other words, were paid as the file's own. Now any remark, anything on a layer, and a typed note or a stamp with an appearance of its own, joins the rest
(`TestWhatMayBeOutOfSightOrAReadersJoinsTheRest`). Editors give most typed notes an appearance, so a claim that turns on one waits. A drop-down was read as its code, and is now read as its label. A value that is also printed under its field is read once,
and letters beyond U+FFFF are kept. A text field's value is believed without a look at its appearance.

**Still open.** A picture of words that is small, or stands beside more text, cannot be told from a logo or a photograph. A line that is drawn through words is not told from a table's rule, and a stamp is known only by its name.
To doubt every picture and line would let hardly any PDF be silent, and would not stop a struck figure from being read. `TestWhatIsOnlyDrawnIsNotPassedOver` shows it.
