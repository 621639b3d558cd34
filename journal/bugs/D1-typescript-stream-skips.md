# D1: one lying node made the TypeScript stream skip any result

**Found by** an independent review of the API and the SDKs.

**How it showed.** A node sent an open question with the members `seq`, `previous` and `owner`. `stream()` yielded it as a result, and moved its cursor to that `seq`.
One payout was then never delivered, or with a large number none ever again.

**Cause.** The stream took "has a `seq`" for "is proved", and the verifier copied every member of an open question. Go and Python look at the status.

**Fix.** The stream looks at the status too. The verifier also drops `seq` and `previous` from an open question, so an application cannot make the same mistake.

**Tests.** "a stream yields nothing unproved, and one node cannot move its cursor" and "one node cannot take a single result out of a stream".

**Cost.** None.
