# PAGE7: whole data with a token for later is refused

A tester of the reader's fixes found it. No form of `whole` made such data readable.

**Cause.** The fix of READ7 let a token at any depth outweigh all else.

**Fix.** A token does not count beside a false `has_more` in the same object, or if the template declares a `total` or a `next`. Those are then checked.

**Test.** `TestATokenForLaterIsNoNextPage`.
