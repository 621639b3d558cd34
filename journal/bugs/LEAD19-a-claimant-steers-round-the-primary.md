# LEAD19: a claimant steers round the `primary` by its choice of slug, and is paid

Found by a tester of untried leads. A second claim, under a slug at which the primary had no page, was paid by the press.

**Cause.** The asker's args chose the primary's only address.

**Fix.** A silent primary is also sought at the args' defaults, and where the policy has read it. What it says there of the same incident decides. Refusing such templates would have stopped sound ones.

**Test.** `TestThePrimaryDecides`.

**Cost, and what is left.** A page under a name that nobody has given cannot be found, and nor can an undated incident be matched.
