# OLD11: a cheat swaps its work, appeals, and takes a rival's prize

Found by a tester of the stated limits. A cheat submitted a blank, and a rival good work. The cheat copied that over its own file, appealed, and was paid from its earlier position.

**Cause.** An appeal reads pages as they now are, and nothing said that a page was the thing being judged.

**Fix.** A source's `sha256` ties a question to a file's bytes, and any others are missing, so a sure "no" stands. The example `bounty` reads reviews, and now finds them under the digest of the work.

**Test.** `TestAPinnedFileThatIsSwappedIsMissing`.

With a pin added to its template, as its finder asked, the bug's script pays the rival and not the cheat, on four real validators.

**The limit.** With no pin, there are two worlds. In one a cheat has swapped its work. In the other a publisher has corrected its page, and the appeal must win. Validators see the same bytes in both.
