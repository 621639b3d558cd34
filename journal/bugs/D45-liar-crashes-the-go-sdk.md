# D45: one lying node could crash a program that used the Go SDK

**Found by** someone whom the record does not name.

**How it showed.** A node gave a statement's time the zone `+24:00`, and `Statements` panicked. `Keys` compares its replies in the same way.

**Cause.** To compare witnesses, the client writes each reply out again, and took a failure for a bug of its own. Go reads such a time, and refuses to write it.

**Fix.** Such a reply is a word that no honest node bears out.

**Test.** The case "statement from a time that cannot be written" of [sdk/lies.json](../../sdk/lies.json).

**Cost.** None.
