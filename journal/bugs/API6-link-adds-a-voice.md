# API6: a link without "www." turns a true claim into "the sources conflict"

Found by a tester of the API. A link to `gov.uk` beside a source on `www.gov.uk` gave a conflict.

**Cause.** Patterns overlook `www.` and sites did not, so the vote had a voice too many. That was ruled a conflict.

**Fix.** `Brief.VoiceOf` gives both one voice. A seat adds no voices, and a malformed vote is a missing seat.

**Test.** `TestSilenceMustBeShown`.
