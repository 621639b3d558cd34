# SDK8: Python and TypeScript dropped the unread link from a result

**Found by** a tester of the SDKs.

**How it showed.** It had the note `link_unread`, and no `reason`.

**Cause.** Only an undetermined result kept that field.

**Fix.** Every result has it. That first made the desk call every final result unproved, since it held an empty reason against none. Its browser tests showed that.

**Tests.** "a final result names the link that was not read", in both, through `wait`. The story `impatient-missing-link` of `TestFinalAnswers` has real nodes seal such a result for a link that gives 404.

The tester's script expected that within two minutes. A party's link has since come to hold for the whole `link_hold`, whatever its status, so the script needs a network that is founded with a short one.
