# D30: a thief could keep a stolen token from being revoked

**Found by** an attack on the fix of [D8](D8-refused-then-taken.md).

**How it showed.** In an attack on the fix of [D8](D8-refused-then-taken.md), eight signed amendments with bad params left an honest node unheard for that application.
The hall then passed over all that the node carried for it but new questions and appeals, so a revocation too. A token that can only ask does the same with sweeps, and can do it at every node.

**Cause.** A refused request now goes on the log. A node counts what that wastes, and stops before the hall does, but it counted nothing for a refusal that is found only by parsing.

**Fix.** The refusal that a node foretells has its price, parsing included. And a new revocation is heard from a carrier that is in debt, as a new question is, since one costly request can still overshoot.

**Tests.** `TestANodeCarriesNoMoreRefusalsThanTheHallWillHear` and `TestAttackWastingSoThatAKeyCannotBeRevoked`.

**Cost.** None.

**Left.** Until its token is revoked, a thief can turn the application's other refusals and repeats into 503.
