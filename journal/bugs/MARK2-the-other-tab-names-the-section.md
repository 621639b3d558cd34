# MARK2: the other tab named the open tab's text

A tester of the reader's fixes found it. The wrong port was paid.

**Cause.** The fix of SHOW3 saw a menu only where two links met, and an open tab is no link.

**Fix.** The last item of a list names nothing, and nor does a link to the next page. A link that is not first in its box is in the rest, and leaves a break.

**Test.** `TestASectionKeepsItsNameInAnyMarkup`.
