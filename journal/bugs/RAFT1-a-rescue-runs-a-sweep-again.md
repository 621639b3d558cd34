# RAFT1: a rescue runs a finished sweep again, and pays twice

**Open. Found by** a tester of fixes.

**It takes** plain use after the last checkpoint, then a divergence and `recover --diverged`

**How it shows.** Four validators of rules 5 are about to diverge, by JURY6. A sweep pays 1,000 on each of two `pays: every_time` policies, and is done. The payer then moves one, and creates a third. After the rescue nothing more should be paid. Instead the moved policy gets a second claim, `storm/moved#219`, and has paid 2,000. The new policy gets a claim that nobody made, and pays 1,000.

**Cause.** `Retracing.End` takes the sweep's results, but the sweep's cursor stays where it was. So `askMore` runs again, over the later book. The retaken move sees a sweep under way and leaves a `departure`. `argsFor` then adds an edition, the digest differs, and `askOne` takes its own claim for a stranger's. By reading, a claim whose key already had `#height` is also made twice.

**A cure that has not been tried.** In `askOne`, skip a policy that already has this sweep's claim, under any edition or suffix. Note that in `End`. Skip policies made after the sweep was taken. That also changes running sweeps, which can now include those.

**Runs.** 2 of 2. The control has the same rescue, no move, and another feed for the third policy. It passed, in one run shared with RAFT2.

**Test.** `scripts/check-bugs RAFT1` is expected to show it.
