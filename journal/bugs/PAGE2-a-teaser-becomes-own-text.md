# PAGE2: a teaser's title becomes own text

A tester of the reader's fixes found it. The title of a story of 2019 stood in an article of 2027, and could report.

**Cause.** The fix of READ4 kept every short linked heading.

**Fix.** A link that is called a teaser, sponsored or a reader's is dropped. Any other is own text only if it looks like a name: up to five words, no digit, and no last word in lower case. Otherwise its words are in the rest, and `* * *` marks the break.

**Test.** `TestALinkedHeadingCannotReport`.

**Cost, and what is left.** A linked "Berth 4" no longer names its section. An unmarked teaser such as "Kessa Shut" still looks like a name.

**Still open.** `TestATeaserThatLooksLikeANameCannotReport` shows the teaser, and is expected to fail.
