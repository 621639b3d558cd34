# MARK5: a section's long name was dropped

A tester of the reader's fixes found it. Its hours joined the section above, and were paid.

**Cause.** The fix of SHOW3 passed over a name of more than 40 bytes, and took a button's two lines for a menu. It kept only a term's first linked value.

**Fix.** Such a line is shown or leaves a break. Every value is kept.

**Test.** `TestASectionKeepsItsNameInAnyMarkup`.

**Cost.** A long, bold link between an article's paragraphs leaves a break too.
