# D14: one lying node made the TypeScript SDK see a fork

**Found by** an independent review of the API and the SDKs.

**How it showed.** A node sent two true proofs, with their heights written as 2^64+4096 and as "18446744073709556000". The SDK raised `ForkError`, then and for every later proof.

**Cause.** A height was signed modulo 2^64 and remembered as text, so two heights could have one spelling.

**Fix.** A height must be a safe integer, and not negative. Go and Python already refused anything over 64 bits.

**Test.** "true proofs of one history never pass for a fork".

**Cost.** None.
