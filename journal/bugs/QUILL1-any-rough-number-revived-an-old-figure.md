# QUILL1: any rough number in a passage revived a figure that had been superseded

**Found by** a tester of the fixes to reading. It was in no release.

**How it showed.** Papers reported 45 hours, and then "53 hours, stranding about 200 lorries". The claim ended unresolved, where the last release paid it.

**Cause.** [PRESS11's fix](PRESS11-a-round-figure-replaced-an-exact-one.md) took a report for rough if any number in its passage was.

**Fix.** A report is exact if its passage gives one of the answer's numbers with no such word before it.

**Cost.** An answer with one exact number and one rough number counts as exact, as it did in the last release.

**Test.** The last case of `TestARoughFigureDoesNotReplaceTheExactOneThatItRounds`.
