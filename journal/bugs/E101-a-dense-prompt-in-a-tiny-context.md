# E101: a tiny context can cut a dense prompt unnoticed

**How it showed.** A server with a context of 512 tokens cut a prompt of 1,600 bytes that takes 800, and its reply was believed.

**Cause.** A count of up to 2,000 tokens was not probed if it came within 16 of our estimate, a token for four bytes, or exceeded it.

**Fix.** That guess is gone. No count is believed until the server has counted more for a longer prompt. It costs one more call for each provider after a start.

**Tests.** `TestADensePromptThatATinyContextCutGivesNoReply` and `TestNoPromptThatWasCutIsBelievedWhateverItsDensity`.
