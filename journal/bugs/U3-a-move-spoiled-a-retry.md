# U3: a move spoiled a retry

**Found by** an independent tester of retries and rulings together with moves.

**How it showed.** A claim named the first edition, 70 days after a move, and ended undetermined. Its retry read only the payer's new site, and paid nothing. After a move to a template with other args, every retry was refused.

**Cause.** A retry took the newest edition, and forgot its claim's.

**Fix.** It is asked again under every edition back to the oldest of its chain. If the newest does not take its args, it keeps its own.

**Tests.** `TestARetryIsHeardUnderTheEditionThatItsClaimNamed` and `TestAMoveToOtherArgsBarsNoRetry`.
