# LEFT13: true quotes of a wrapped cell, or of part of a row, are refused

**Open. Found by** a review of what earlier fixes had left.

**How it shows.** "Closed for 53 hours" is not found in a cell that wraps after its first word. Nor is `Tarn,2026-01-05,53` in the line `Tarn,2026-01-05,53,4`. The model is asked again, and if it quotes no better the site is unheard.

**Cause.** A justified line has lone words too, and `53,4` may be one figure ([SEEN7](SEEN7-a-quote-that-the-page-does-not-say.md)). A wrapped cell beside a lone word is refused too, since that may be a denial ([TWIG6](TWIG6-a-quote-passes-over-a-denial.md)).

**What was tried.** [LEAF6](LEAF6-true-quotes-are-refused.md) let a line of two words wrap. To let one word do so is how a quote lost its "not".

**Test.** `TestATrueQuoteOfACellOrOfPartOfARowIsFound` is expected to fail.
