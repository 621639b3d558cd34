# CURE1: a remembered correction was taken for silence

A tester of payments won an appeal with corrections, and claimed again. The claim was paid if they lacked the port's name, had given way to an apology, or led to the first report.

**Cause.** A remembered page without the template's words was taken to be on another subject. Only a 404 heeded that the page had opposed a payment.

**Fix.** A dated one is read as a link is, which costs some model calls. One that opposed is lost if it has neither date nor words, or is unlisted and redirects. A harmless redirect then also stops a payment, until a later report supersedes it. A listed address is still followed, since many feeds redirect every entry.

**Test.** `TestARememberedCorrectionIsNotTakenForSilence`.

**Open.** An apology with a date still reads as silence: `TestADatedApologyDoesNotUndoARememberedCorrection`.
