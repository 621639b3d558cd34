# E58: half a correction was silence if the model paraphrased its quote

**Found by** an independent tester of the clients and connectors, who read the code. It was then shown in a test, and not on real nodes.

**How it showed.** A model gave one field of an answer, and a quote that was not on the page. The page counted as silent, so an older report would stand though that field differed.

**Cause.** Half an answer is kept only with a passage. Without one it was dropped, where a whole answer is refused.

**Fix.** It is refused too. Half an answer with no quote at all was left as silence, since models fill in what they did not see.

**Test.** `TestHalfAnAnswerWithAParaphraseIsNotTakenForSilence`, in `internal/judge/runner`.

**Cost.** A validator whose model keeps doing that excuses itself.

## A last attempt

**Fix.** Half an answer with no quote is now refused if it says that anything happened, just as a whole one is, unless the model also says that the page does not settle the question. The test is `TestHalfAnAnswerWithNoQuoteIsNotTakenForSilence`.

**Cost.** A validator excuses itself if its model, once reminded, still gives such a half with no quote.

**What failed.** To refuse every half with no quote failed no test, but was undone. A model gives `{"minutes": null, "diverted": false}` both for a page that says "not diverted after all" and for a page about fares,
where it fills in what it did not see. The replies are byte for byte the same, so a validator with such a model would be excused by any page that reports nothing.

**Still open.** Half a correction with no quote is silence if it has only zeros, noes and texts, or if the model calls it inconclusive. The older report then stands. `TestHalfADenialWithNoQuoteIsNotTakenForSilence` shows it.

## How it ended

**Fixed.** Half an answer with no quote is kept. If it would contradict the site's report, the model is asked whether the page contradicts the report's passage, and if so the site is unclear.
That tells "not diverted after all" from a page on fares, and costs a call only where it matters. The tests are `TestHalfADenialWithNoQuoteIsKept` and `TestHalfADenialWithNoQuoteIsChecked`.
