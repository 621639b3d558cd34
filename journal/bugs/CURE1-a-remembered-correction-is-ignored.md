# CURE1: a remembered correction was taken for silence

A tester of payments won an appeal with corrections, and claimed again. The claim was paid if they lacked the port's name, had given way to an apology, or led to the first report.

**Cause.** A remembered page without the template's words was taken to be on another subject. Only a 404 heeded that the page had opposed a payment.

**Fix.** A dated one is read as a link is, which costs some model calls. One that opposed is lost if it has neither date nor words, or is unlisted and redirects. A harmless redirect then also stops a payment, until a later report supersedes it. A listed address is still followed, since many feeds redirect every entry.

**Test.** `TestARememberedCorrectionIsNotTakenForSilence`.

**Second fix.** An apology with a date still read as silence. Now an opposing page that says nothing leaves its site unheard, if the report is on its incident, the prompt is the same, or the page has lost the template's words.
Three kinds of silence are innocent, and are spared: a page that seats named and skipped, one that denied another day, and one on the subject whose site's report states a later change. So a report that is touched passes an apology that keeps the words.

**Tests.** `TestAnArticleThatOpposedNeverBecomesSilence` and `TestAnArticleThatRightlySaysNothingVoidsNoClaim`.
