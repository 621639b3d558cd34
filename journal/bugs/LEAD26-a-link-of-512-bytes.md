# LEAD26: a link of the stated 512 bytes was refused

**Found by** a tester who followed earlier leads.

**How it showed.** It got 422.

**Cause.** The schema's pattern allowed 500 bytes after the scheme.

**Fix.** The schema gives the whole length.

**Test.** `TestALinkOfTheStatedLengthIsTaken`.
