# Tokens are keys, and reads are signed

**Before,** a node held an application's private key and a list of its tokens, and signed for whoever showed one. A token worked only
where an operator had put it, and had no scope or expiry. Anyone could read everything.

**A token is now the seed of an Ed25519 key,** whose public half is on the log with its scopes and expiry. The other choice was a random secret whose hash is
on the log. But then a node vouches for the sender, and the other validators cannot check that: one liar could ask and appeal as anyone.
With keys, the log enforces scopes, expiry and revocation by the one rule that it already had, and a policy's holder needs no enrolment.

**The SDKs never send a token.** They go to any node, and a third may lie. A bearer that reached one of those could be used for everything, anywhere.
So they sign reads too: the method, the target and the time. A liar can replay that one read for two minutes, and learns nothing, since it holds the log anyway.
`curl` and browsers still send the bearer, to a node that their user chose.

**What it costs.** A read by a bearer took 55 µs for an ended question and 97 µs for an open one, sockets aside
(`go test ./internal/api -bench Read`, one run on a machine with a load of 32). At 4,000 reads a second that is under half a core for the whole network.

**A reader who may not see every result cannot check `seq` for gaps.** So each result also seals the seq of the same owner's result before it.

**No route is forgotten.** A test walks every read in the OpenAPI document as a stranger and as a rival, and looks for the private claim in each reply.

**Not done:** hiding terms from validators. They must read the prompt to answer it, and each applies every settlement.
