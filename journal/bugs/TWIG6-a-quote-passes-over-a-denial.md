# TWIG6: a quote could pass over a denial that is set out like a column

A tester of the reader's fixes found it. In text laid out by spaces, "Tarn was closed for 53 hours" was found on `Tarn was   not` above `closed for 53 hours`, if a word stood over the "not". And "Hours closed: 53" was found on `Hours closed   0` above `53 mph gusts   2`. It pays only if the models give that false quote.

**Cause.** Since [LEAF6](LEAF6-true-quotes-are-refused.md), a quote may pass over any cell that has one over it.

**First fix.** It passes over no lone word in lower case or in capitals, and no figure that has another right under it.

**Test.** `TestAQuotePassesOverNoWordThatOnlyStandsApart` and `TestAQuoteJoinsNoRowsOfFigures`.

**Cost.** A true quote of a wrapped cell is refused beside such a word or figure. The model is asked again, and may write "…".

**What that left.** A denial of several words, or one with a capital such as "None", is laid out just like a cell beside a wrapped one. Passing over no cell would refuse the true quotes of LEAF6 again. A list of denials would hold for few languages.

**Fix.** No rule of layout can tell the two apart, so the model is asked. A quote that passes over any cell is sent back with that cell's words. It is taken only if the model then stands by it, and the record has "…" where the cell was. That costs a true quote one more call.

A model that is shown "at no time", and still says that the port was closed, has misread the page. It could as well have quoted only "closed for 53 hours".

**Test.** `TestAQuotePassesOverNoDenialThatLooksLikeAColumn` and `TestAModelIsShownTheCellsThatItsQuotePassesOver`.
