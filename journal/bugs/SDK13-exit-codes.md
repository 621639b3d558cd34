# SDK13: a refusal and bad usage exited as timeouts

**Found by** a tester of the SDKs.

**How it showed.** `contract cancel` with no id, or with a filter that was refused, exited 1.

**Cause.** Those errors were not marked.

**Fix.** They are. The Go SDK exports `ErrUnsendable`, which every command takes as bad usage.

**Test.** `TestARefusalAndBadUsageHaveTheirOwnExitCodes`.
