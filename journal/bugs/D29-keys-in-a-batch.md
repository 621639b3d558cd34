# D29: a batch took keys that no single request could send

**Found by** an independent review, by reading.

**How it showed.** An independent review saw it by reading. A row with a line break in its key was taken.

**Cause.** A batch's rows skip the schema, so that one bad row costs the others nothing, and only the schema had the rule. API.md says that a row is just what it would be alone, and can be sent again alone.

**Fix.** A row's key must be printable ASCII without spaces, as the SDKs already required.

**Test.** `TestARowsKeyIsOneThatAHeaderCouldCarry`.

**Cost.** None.

**Left.** The hall does not have the rule, so an application with a lying validator's help can still ask under such a key.
