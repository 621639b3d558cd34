# PRESS19: tokens that a gateway counted as cached were taken for a cut prompt

A tester of the way from a page to a vote found it. Every sound reply was thrown away.

**Cause.** The gateway counts them beside `prompt_tokens`, and only that was read.

**Fix.** Cached counts are added if one of them exceeds `prompt_tokens`, since it cannot then be a part of it.

**Test.** `TestCachedTokensAreCountedOnce`.

**Cost, and what is left.** A smaller cached count is still taken to be a part.
