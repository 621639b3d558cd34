# D23: the fuzzing of the API failed now and then

**Found by** an independent review of the API and the SDKs.

**How it showed.** In an independent review, `scripts/check-openapi` failed on seeds 4 and 5. Until its last line it had passed, because every check accepts a 401.

**Cause.** The fuzzer found its own public key in a reply and, once it had added another lasting key, revoked its own.

**Fix.** The script makes a spare token, and the fuzzer revokes only that. It can also set itself a small cap, so a sound request may now get 402, though no run was seen to.

**Test.** The script itself, whose last line needs the token. Seeds 4 and 5 passed with this change alone.

**Cost.** The fuzzer no longer makes up the public key that it revokes.
