# APP2: `change_all` cancelled policies that its list left out

**Found by** a tester of applications.

**How it showed.** Every policy that the filter picked was cancelled.

**Cause.** The SDKs fill in `contracts` themselves, and overwrote what was given.

**Fix.** All three refuse a change that has it.

**Test.** `TestAChangeOfManyIgnoresNoListOfIDs`, and its likes in Python and TypeScript.
