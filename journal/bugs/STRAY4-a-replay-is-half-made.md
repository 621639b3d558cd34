# STRAY4: after a recovery, a held webhook's replay that got 503 was half made

**Found by** a tester of the core, who recorded clients' requests.

**How it showed.** A webhook was held after a recovery. Its replay got 503, and was settled later. The cursor moved, but the webhook stayed held.

**Cause.** Only a replay whose call was still under way took a hook past a recovery. The pending change of [LEDG3](LEDG3-a-replay-lies-in-wait.md) did not say which recovery it had been asked for after.

**Fix.** It now does, and every replay takes its hook past that one. A later recovery still holds the hook, unless it lost nothing.

**Test.** `TestAReplayThatFailedTakesAHookPastOnlyTheRecoveriesBeforeIt`.
