# API11: a huge token count in a model's reply crashed the validator

**Found by** a tester of the API, whose provider gave a sound answer with 2^63 - 1 prompt tokens. Every validator of that family panicked, and the log halted. Smaller numbers ran it out of memory, or went on an application's bill.

**Cause.** The client believed `usage`, and the probe for a cut prompt is padded by a quarter of that count.

**Fix.** `model/usage.go` drops a count that the call could not have had, before anything uses it, and the estimate stands in as it does for a server that counts nothing. Each of Anthropic's three input counts is bounded before they are added. A count that is no whole number no longer fails the reply beside it.

Two more faults of the kind were in the desk. A reply of a megabyte of small objects allocated 88 GB in all, and one of nested `properties` took 13 s. Each is now read once.

**Tests.** `FuzzProvider` puts 25 odd values in the place of every member of both protocols and of an answer, and takes each through the client, the desk and the judge to a ruling and a meter. Without the fix it ran out of memory. `TestALongReplyIsReadOnce` failed on both replies.

**Cost.** A provider can still overstate a call by 32,768 tokens and its bytes in, and 131,072 out. A reply whose count is dropped is not checked for a cut prompt.
