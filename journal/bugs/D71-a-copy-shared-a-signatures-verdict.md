# D71: one liar had a false signature taken, and split the honest nodes

**Found by** an independent tester of the core, with a lying validator of its own making beside three unchanged ones.

**How it showed.** The liar carried a refused and expired claim, and beside it a copy with a later expiry. The copy was taken, and the claim was paid a second time.
An honest node that had restarted refused it, and halted on the difference. With two such, the honest nodes gave different answers. Each happened 3 times of 3.

**Cause.** Signatures are checked ahead of the hall, and the verdicts were kept by the request's digest, the key and the signature. But a request's expiry, and the answer that an appeal is against, are signed and are no part of the digest.
So two copies shared one verdict. A node checks ahead only for signers that it has met since it started, so others judged each copy apart.

**Fix.** A verdict is kept by the very message that is checked (`Inspector.identify`), so whatever is signed in future is covered too.

**Test.** `TestAnAlteredCopyDoesNotShareTheVerdictOnASignature`, in `internal/node/replica`.

**Cost.** Two more short hashes for each request.
