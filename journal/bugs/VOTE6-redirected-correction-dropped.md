# VOTE6: a correction that is reached by a redirect is thrown away

Found by a tester of votes and appeals. One site redirected to another's correction, and the claim was paid.

**Cause.** The redirected page was made silent.

**Fix.** It objects at the site that it leads to.

**Test.** `TestAFilterNeverBarsACorrection`.

**Cost, and what is left.** A hostile site can stop a payment through another's forum.
