# WIRE1: one claim stopped the Python SDK's stream and lists for good

**Found.** A tester of the clients found it. A holder claimed with a number of 5,000 digits, or 3,000 nested lists, in a member that a later one replaced.

**Cause.** `record.CutArg` decoded the args into a map before the template saw them, which dropped the earlier member. The whole text was sealed, and `json.loads` raised on every page that had it.

**Fix.** The [strict reader](../one-meaning.md) refuses such args. For those that are sealed already, Python puts null in place of what it cannot parse. That is always a member that is replaced, so it gets the args that the validators used.

**Cost.** Python parses such a page twice. It needs `standardwebhooks` 1.4.2.

**Test.** `TestARequestWithTwoMeaningsIsRefused` in `internal/accounts`, and `test_one_claim_stops_no_reader` in the Python SDK.
