# KNOWN53: the time to sign a seal followed the secret share

**Found by** a review of the limits. No key was recovered.

**How it showed.** The quickest of 200 signatures took 136 µs with the secret 1, and 206 µs with a random one.

**Cause.** Secrets went through `math/big` and gnark's multiplication, in signing and in founding or resharing a key.

**Fix.** They go through circl, which has fixed windows, complete formulas and generated field code. Founding has a scalar of its own on that. Keys, cards and signatures are the same, byte for byte. The two secrets now take 456 and 450 µs.

**Tests.** `TestNoSecretCanReachArithmeticOfVariableTime` checks imports, since a clock would make it fail by chance. `BenchmarkSignBySecret` measures. `TestKeysAndSharesAreThoseOfAnotherLibrary` and `TestScalarsAreThoseOfKyber` compare results.

**Cost.** A signature takes 0.25 ms more. The tests of founding take three times the processor. The race detector made a signature take 5 ms, so `scripts/check` builds that library without it.

**Not examined.** Nobody has read the machine code. A ceremony still encodes its shared points with gnark. `seal.Deal`, which only `dev` and `bench` use, works out its shares with it.
