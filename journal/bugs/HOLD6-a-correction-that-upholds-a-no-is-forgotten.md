# HOLD6: a correction that upheld a 0 was forgotten, and the next claim was paid

A tester of appeals had three sites publish a mistaken report, and its correction, after a claim had got 0. An appeal read the corrections and upheld. They then went, and a new claim was paid.

**Cause.** No article of an upholding round was remembered as opposing.

**Fix.** Such a round's articles are remembered as those of the answer that it upholds. A claim that needs one which has gone is undetermined.

**Test.** `TestACorrectionThatUpheldANoIsNotForgotten`.
