# LEDG3: a webhook's replay that got 503 was made at the next restart

**Found by** a tester of the core, who recorded clients' requests.

**How it showed.** A node was cut off during a replay, and answered 503. The webhook went on as it was, and posted its whole history again at the next restart.

**Cause.** A replay was not saved as pending, as other changes are. Its note reached the log late, and nothing held the hook against it until a restart or another change.

**Fix.** A replay is a pending change too, so it is made or given up as soon as the log answers.

**Test.** `TestAReplayThatFailedIsMadeOrGivenUpOnceTheLedgerAnswers`.

**Cost.** A replay writes the webhooks' file once more.
