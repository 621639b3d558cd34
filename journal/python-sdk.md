# The Python SDK

**The problem.** Insurers load their books and reconcile their payouts from Python, and had to sign requests and check proofs by hand.

**Blocking calls.** Loading scripts, notebooks and Django all block, so the client does. A slow node must be joined by the next and not abandoned,
which takes a thread for each attempt, and three at most. A second client for `asyncio` would have doubled the code that decides whom to believe, so
it was not built.

**Objects and dictionaries.** A proved result is a frozen object made from the sealed statement, and only `Final` has `paid`. All else is a
dictionary, typed from the OpenAPI document. So the way that a field is read shows whether it is proved.

**Bulk calls** send four requests at a time. On a dev cluster of four validators with two cores each, on a busy machine, 40,000 policies
loaded in 5.9 s and a million in 139 s, with every receipt checked. 5,000 questions were asked in 3.1 s.

**The pairing** is py-arkworks-bls12381's, which has types and wheels. It accepts a key at infinity, under which anything can be proved, so the verifier
refuses that itself.
