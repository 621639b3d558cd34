# SDK8: Python and TypeScript dropped the unread link from a result

**Found by** a tester of the SDKs.

**How it showed.** It had the note `link_unread`, and no `reason`.

**Cause.** Only an undetermined result kept that field.

**Fix.** Every result has it. That first made the desk call every final result unproved, since it held an empty reason against none. Its browser tests showed that.

**Test.** "a final result names the link that was not read", in both.
