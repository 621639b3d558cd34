# E58: half a correction was silence if the model paraphrased its quote

**Found by** an independent tester of the clients and connectors, who read the code. It was then shown in a test, and not on real nodes.

**How it showed.** A model gave one field of an answer, and a quote that was not on the page. The page counted as silent, so an older report would stand though that field differed.

**Cause.** Half an answer is kept only with a passage. Without one it was dropped, where a whole answer is refused.

**Fix.** It is refused too. Half an answer with no quote at all is still silence, since models fill in what they did not see.

**Test.** `TestHalfAnAnswerWithAParaphraseIsNotTakenForSilence`, in `internal/judge/desk`.

**Cost.** A validator whose model keeps doing that excuses itself.

**Still open.** Half a correction with no quote is silence, so the older report stands. To refuse it would excuse validators on every page that reports nothing, if their models fill in a field. `TestHalfAnAnswerWithNoQuoteIsNotTakenForSilence` shows it.
