# DEBT1: a proposal of a holder's new key was acknowledged and dropped

**Found by** a tester of payments, who proposed a key, moved the policy, and proposed the key again.

**Cause.** Two fixes met. One refuses a proposal whose words went unagreed under another edition, and the move for a key ignored that refusal.

**Fix.** A key means the same under every edition, so that rule passes it by.

**Test.** `TestAKeyCanBeProposedAgainAfterAMove`.
