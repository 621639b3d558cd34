# TWIG4: a utility that no element had cut the page

A tester of the reader's fixes found it. Tailwind passes all content through `--tw-content`, so one unused `before:content-['$']` put every figure with a `before:` in doubt.

**Cause.** A variable was taken to hold the signs of all its declarations.

**Fix.** A declaration does not count if each of its selectors needs a class that no element has.

**Test.** `TestAnUnusedUtilityCutsNoPage`.

**Not changed.** A declaration that any element may have counts for the whole page.
