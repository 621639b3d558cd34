# READ12: A prompt that was cut in blocks passes the probe

A tester of the reader found it. A server dropped the first half of a prompt, with a correction in it, and the probe passed.

**Cause.** The probe assumed that a count which was cut cannot grow.

**Fix.** No token is shorter than a byte, so a prompt is trusted once the server has counted as many tokens as it has bytes. Otherwise the page is counted in pieces that surely fit.

**Test.** `TestAPromptThatWasCutInBlocksGivesNoReply`.

**Cost, and what was tried.** A probe is about five times as long as its prompt. A prompt with more bytes than its server takes tokens is counted in pieces each time. A word for the model to repeat was ruled out, since weak models would fail it on whole prompts.

**A wrong guess.** The first fix trusted a count once the server had counted twice as many. A server that keeps under half of its context passed that. `TestAServerThatKeepsUnderHalfItsContextGivesNoReply` shows one.
