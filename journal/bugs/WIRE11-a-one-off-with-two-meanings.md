# WIRE11: a one-off was proved for sources that nobody read

**Found.** A tester of the clients found it. Args with `sources` and then `Sources` had the validators read the second list, while Python and jq showed the first beside a true proof.

**Cause.** Go's decoder matches names in any case, and lets the last win. The args are sealed as they were written.

**Fix.** The [strict reader](../one-meaning.md) refuses such a body. For results that are sealed already, the three SDKs replace the args with `@ambiguous`, and `verify` and the desk refuse to vouch.

**Cost.** A program that wrote a name in the wrong case now gets 422. A list that checks no proof still shows an old question's args as they were written.

**Test.** `TestARequestWithTwoMeaningsIsRefused` in `internal/accounts`, `TestVerifyDoesNotVouchForAOneOffWithTwoMeanings` in `internal/cli`, and "a one-off with two meanings shows neither" in each SDK.
