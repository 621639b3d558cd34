# SDK14: `brightwater pay` never ended

**Found by** a tester of the SDKs.

**How it showed.** After one claim on another owner's policy, every run waited for ever.

**Cause.** Claims were closed only from the stream, which has only the office's own policies.

**Fix.** A reminder that brings a result with another owner closes that claim, and books nothing.

**Test.** `TestPayEndsAfterAClaimOnAnotherOwnersPolicy`.
