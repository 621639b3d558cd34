# SHOW11: a true quote was refused for its hyphen

A tester of the reader found it. The site was unheard.

**Cause.** Only the hyphen of ASCII was kept as a sign when quotes were compared.

**Fix.** Every short dash before a figure is one sign.

**Test.** `TestAQuoteMayWriteAMinusAnyWay`.
