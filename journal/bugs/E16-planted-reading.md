# E16: a stranger planted a reading, and an echoed key survived

**Found by** an independent review of evidence.

**How it showed.** Another application listed an undated article under a false date, and the insurer's hearing reused that reading. A key that a host echoed as `\u002B` stayed in selected values.

**Cause.** A reading's key lacked the date and the mark of a cut that the model is told. Only a page's text was redacted after decoding.

**Fix.** The key has all that the model is told. Values, entries and errors are redacted after decoding too.

**Tests.** `TestAnotherApplicationPlantsAReading` and `TestEchoedKeySurvivesInSelectedValues`.

**Cost, and what is left.** Nothing that was measured.
