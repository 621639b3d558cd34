# SUM5: an aggregate deductible made the total depend on the order of claims

Found by `TestHindsight`. Its second form was found by reading.

**How it showed.** The deductible and the limit were 400. A loss of 800 came, the limit was raised, and another 800 came. In order they were paid 400 and 800. If the second was claimed first, each was paid 400.

In the second form, a later part of an incident was claimed first, under a renewal. Its money then moved to the period before, but the renewal's deductible stayed used up. The next loss was paid 400 too much.

**Cause.** The deductible fell on the first claim to be settled, for good. It is kept in the template's own state, which no rule could put back.

**Fix.** An incident that is claimed late gives up what its limit withholds, as far as `settle.pay` would have kept that from a first claim. Those that bore the deductible can claim that credit, and a watch does.

If a renewal's first incident may be a later part, the renewal keeps a second state that leaves it out. It takes that one once the incident has moved.

A third form needed coinsurance too. A later part got a huge award under later terms, and all that was kept back of that counted against its true, smaller award. Only the true award's share now does.

**Test.** Those in `internal/accounts/pay_deductibles_test.go`. `TestHindsight` no longer waives this case, and has a deductible with coinsurance too.

**Rejected.** Settling a whole period again in order needs every answer kept, and work without a bound. Subtracting one outcome from a state is wrong for any field that is not a sum.

**Cost.** Two bytes for each version of a policy. Such a renewal updates two states. A loss that was paid in full before the first one moved keeps its money, so claims out of order can still total more.
