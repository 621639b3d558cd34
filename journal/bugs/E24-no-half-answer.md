# E24: a model could not give half an answer

**Found by** reading. The record does not say whose.

**How it showed.** By reading the request. The fix of [E3](E3-unread-correction.md) needs a model to give `null` for what a correction leaves out. The schema forbade that, and the instructions
asked for "not_reported". A model that is held to the schema could only invent the rest, or let the corrected report stand.

**Cause.** The stub models in the tests are held to no schema.

**Fix.** Each of an answer's own fields may be `null`, and the instructions say when.

**Test.** `TestTheSchemaAllowsHalfAnAnswer`. It checks the request. No real model was tried.

**Cost, and what is left.** Half an answer is asked for twice. A provider that refuses a schema with many unions is asked without one. A field within a field still cannot be `null` alone.
