# LEFT13: true quotes of a wrapped cell, or of part of a row, were refused

**Found by** a review of what earlier fixes had left.

**How it showed.** "Closed for 53 hours" is not found in a cell that wraps after its first word. Nor is `Tarn,2026-01-05,53` in the line `Tarn,2026-01-05,53,4`. The model is asked again, and if it quotes no better the site is unheard.

**Cause.** A justified line has lone words too, and `53,4` may be one figure ([SEEN7](SEEN7-a-quote-that-the-page-does-not-say.md)). A wrapped cell beside a lone word is refused too, since that may be a denial ([TWIG6](TWIG6-a-quote-passes-over-a-denial.md)).

**What was tried.** [LEAF6](LEAF6-true-quotes-are-refused.md) let a line of two words wrap. To let one word do so is how a quote lost its "not".

**Fix.** A cell may wrap after one word. That is safe now that a quote passes over no lone word, and its model is shown any other cell that it passes over (TWIG6).
A quote may end at any comma of a row that has as many commas as a heading above it, since none of those can be a decimal mark.

**Cost.** A wrapped cell beside a lone word in lower case must still be quoted with "…". The repair tells the model so.

**Test.** `TestATrueQuoteOfACellOrOfPartOfARowIsFound`.
