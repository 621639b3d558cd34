# READ12: A prompt that was cut in blocks passes the probe

A tester of the reader found it. A server dropped the first half of a prompt, with a correction in it, and the probe passed.

**Cause.** The probe assumed that a count which was cut cannot grow.

**Fix.** A count is trusted once the server has counted twice as many. Otherwise the page is counted in pieces that surely fit.

**Test.** `TestAPromptThatWasCutInBlocksGivesNoReply`.

**Cost, and what was tried.** Probes are twice as long, and a prompt of over half a cutting server's context is probed each time. A word for the model to repeat was ruled out, since weak models would fail it on whole prompts. A server that keeps under half of its context can still pass.

**Still open.** `TestAServerThatKeepsUnderHalfItsContextGivesNoReply` shows such a server, and is expected to fail.
