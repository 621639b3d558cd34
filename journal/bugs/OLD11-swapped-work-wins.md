# OLD11: a cheat swaps its work, appeals, and takes a rival's prize

Found by a tester of the stated limits. A cheat submitted a blank, and a rival good work. The cheat copied that over its own file, appealed, and was paid from its earlier position.

**Cause.** An appeal reads pages as they now are, and nothing said that a page was the thing being judged.

**Fix.** A source's `sha256` ties a question to a file's bytes, and any others are missing, so a sure "no" stands. The example `bounty` reads reviews, and now finds them under the digest of the work.

**Test.** `TestAPinnedFileThatIsSwappedIsMissing`.

**What is left.** With no pin, a swapped file has the bytes of a corrected page, so such a template is as open to this as before.
