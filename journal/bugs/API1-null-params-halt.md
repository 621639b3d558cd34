# API1: a policy with `"params": null` and a move crashed every validator, and again at every start

**Found by** a tester of the API, and as PAY16 by a tester of payments.

**How it showed.** A policy was made with `null` for params that all had defaults, and a signed move followed before the door could vet it.
Every node panicked with "assignment to entry in nil map", and again on each replay of that block.

**Cause.** `Template.Carry` unmarshalled the stored `null` into a map, which set it to nil, and then wrote to it. A filter by params reached the same line.

**Fix.** `Carry` starts from an empty object there. With nothing to change it still returns `null`, since that is in the saved state of logs on which nobody panicked.

**Test.** `TestAPolicyWhoseParamsAreNullCanBeChanged`.

**Cost.** None.

**Not done.** A panic in a request's costly part is not turned into a refusal. Whether code panics would become a rule, so that mending any such bug later would fork a replay.
