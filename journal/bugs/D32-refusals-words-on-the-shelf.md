# D32: a refusal put its words on every validator's shelf

**Found by** an attack on the fix of [D8](D8-refused-then-taken.md).

**How it showed.** In an attack on the fix of [D8](D8-refused-then-taken.md), one refused amendment of 30 kB left 120 kB on the shelf, which no limit on an application's bytes counted.

**Cause.** The books remembered the whole refusal, whose words quote the request. Some of those words come from Go's own JSON decoder, so by reading, validators built with different
versions of Go could also have come to different shelves. That was not tried.

**Fix.** They remember only its code and its field. A node finds the words again, or says that the request was refused before if things have changed since.

**Test.** `TestARefusalIsRememberedWithoutItsWords`.

**Cost.** The row's format has changed.
