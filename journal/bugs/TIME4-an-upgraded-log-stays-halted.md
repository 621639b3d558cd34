# TIME4: a log stayed halted after an upgrade or a recovery that lost nothing

**Fixed. Found by** a tester of the operator's tools.

**How it showed.** One of four was down, and another's clock was a day ahead for the last five seconds. All said "Upgraded", or "Recovered", and no block came.

**Cause.** That validator's mark kept a vote in round 17 of the next height. The others began at round 0, and could not leave it without that key.

**Fix.** That of [TIME2](TIME2-a-recovered-log-stays-halted.md).

**Test.** The row "in a later round" of `TestAVoteThatIsDatedAheadHaltsNoRecoveredLog`.
