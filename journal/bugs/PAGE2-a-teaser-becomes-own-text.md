# PAGE2: a teaser's title becomes own text

A tester of the reader's fixes found it. The title of a story of 2019 stood in an article of 2027, and could report.

**Cause.** The fix of READ4 kept every short linked heading.

**Fix.** A link that is called a teaser, sponsored or a reader's is dropped. Any other is own text only if it looks like a name: up to five words, no digit, and no last word in lower case. Otherwise its words are in the rest, and `* * *` marks the break.

**Test.** `TestALinkedHeadingCannotReport`.

**Cost, and what is left.** A linked "Berth 4" no longer names its section.

**A second fix.** No rule on words tells the teaser "Kessa Shut" from the name "Kessa Port", and dropping both would bring READ4 back. So a linked name is shown under a line `(link)`, and a report that quotes nothing else is sent back to the model. One whose address has a year is in the rest. The tests are `TestALinkedNameIsNoGroundForAReport` and `TestATeaserThatLooksLikeANameCannotReport`. As with any words, a model that goes by the teaser and quotes another line is not caught.

The fix of READ4 had also made a row's button, such as "Report closed", own text. TEXT7 has its fix.
