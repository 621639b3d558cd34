# TIME2: a recovered log stayed halted, after a clock had been ahead

**Fixed. Found by** a tester of the operator's tools. It came from the fix of [DIAL2](DIAL2-recovery-after-a-wrong-clock.md).

**How it showed.** `recover` said "Recovered" at three of four, and the log never moved. One validator's last vote was dated a day ahead, in a block that had been given up.

**Cause.** A recovery makes votes void by their dates. The mark kept one that was dated too late, so the key could sign nothing up to that vote, and the quorum needed it.

**Fix.** A recovery frees the key of whoever takes part, whatever its votes' dates. Every block names its history, so no old vote can decide a new block.

**Wrong guess.** That the mark could keep a vote at the recovery's first height. A later round or a lock there halts the log just the same.

**Test.** `TestAVoteThatIsDatedAheadHaltsNoRecoveredLog` in `internal/order`. `TestAClockThatWasAheadBarsNoRecovery` demanded the very bar, and now needs that validator for its quorum.

**Cost, and a limit.** Whoever kept such a vote can show it again. That can pass for a double signature, and it stopped its signer until [POST3](POST3-a-released-vote-stops-its-signer.md). A vote for no block that a wrong clock dated after
the recovery has the bytes of one that was cast after it, so no peer can tell them apart.
