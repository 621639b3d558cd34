# D16: one lying node defeated a confirmed erasure, and forged a statement

**Found by** an independent review of the API and the SDKs.

**How it showed.** A node said that a question was pending on another of the owner's contracts, and carried the erasure that was then signed. The command exited 0, and the keepers kept the text.
A node also gave other words as the claimant's, with their own hash, and the SDK took them.

**Cause.** An open question's contract was one node's word. A text was checked only against a hash from the same reply.

**Fix.** All three SDKs believe an open question's contract, and a list of statements, only when over a third of their nodes give the same. That covers the reasons of appeals, open questions and "erased",
which a comparison with the sealed result would not.

**Tests.** `TestAnErasureThatIsConfirmedErases`, `TestALiarCannotForgeAStatement`, and the cases "statements" and "on another contract" of [sdk/lies.json](../../sdk/lies.json).

**Cost.** Those reads take two requests with four nodes.

**Left.** The hall does not check that the question is on the contract that an erasure names. Honest nodes do, so it takes both a caller who names the wrong contract and a liar to carry it.
