# APP9: one bad row failed a whole batch

**Found by** a tester of the clients.

**How it showed.** A `contract` of `None`, or a numeric `key`, made the call raise.

**Cause.** Digests were first worked out when the lot was signed, outside each row's own check.

**Fix.** Types and digest are part of that check. In Go and TypeScript, a row that is refused under its first salt also failed the call, and is now that row's error.

**A wrong guess** was that a liar could hide the salt behind a proved 409. `Refusal.Provable` gives no proof for a conflict over a text.

**Tests.** "A mistyped row fails no other" in both, and `TestARowThatIsRefusedUnderItsFirstSaltFailsNoOther`.

**Cost.** None.
