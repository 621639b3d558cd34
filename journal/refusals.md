# Refusals, which nothing proves

**Problem.** An acknowledgement has a seal, and a refusal has none. The SDKs believed one from two nodes. With a third lying,
the first two nodes that a client tries are both liars one time in nine, and "that contract does not exist" ends a claim.

| option | |
|---|---|
| seal refusals, like receipts | Not built. Many are made before the log, to keep junk off it, and a sealed "no" can be replayed after it has stopped being true. |
| want over a third of the nodes, always | Certain, but at 400 validators each typing error costs 134 requests. |
| **want over a third, or eight** | Certain up to 23 nodes. Beyond that a lying third succeeds once in 3⁸ = 6,561 calls, by arithmetic. |

A true refusal now takes up to eight requests. After the second, the Go SDK sends three at a time.

**Busy is different.** `scenarios/README.md` fixes that a 429 from two nodes is a refusal, and asking eight would multiply the
load just when it is too high. What a client can choose is *which* second node. One that refused something that another then
did, or that sent a false proof, is asked last for a minute. So a node that always says "busy" stops being a second opinion
the first time that it is caught. An honest node that was busy is passed over too, which does no harm.

**Weak.** A client with no memory, such as one run of the command line, still meets two false 429s one time in nine. So
does each client once a minute, until it has caught the liars again. The lab's `deceive` makes up acknowledgements and results, not
refusals, so this is tested only against scripted nodes, in both SDKs. Rows of a batch wait out any 429, and cast no doubt.

**Since then,** the limit of eight has gone: see [D9](bugs/D9-liars-fake-a-refusal.md).
Most refusals are now sealed after all, each for one signature: see [proving what is open](proving-what-is-open.md).
