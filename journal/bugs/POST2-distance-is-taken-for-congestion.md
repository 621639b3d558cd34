# POST2: over slow links, a modest load of writes got almost only 503

**Found by** a tester of the fixes to writes.

**How it showed.** Every link became 0.2 s slower, with no limit on its rate. Of 1,800 writes of a kilobyte, sent at 40 a second, over 1,500 got 503. Before the fix of [LEDG1](LEDG1-a-burst-shuts-out-appeals.md) none did.

**Cause.** The window aimed at a multiple of the quickest trip ever, and blamed its own load for anything longer. It shrank to 16 KiB, which shortened no trip and was less than arrived.

**Fix.** The window keeps the time of an unloaded trip, and bounds only what load adds to that. The time falls to any quicker trip. It rises to as much of a trip as the bytes under way could not account for, even on an uplink of 1 Mbit/s.
Those bytes include other validators' entries, or a node would take their bursts for distance, and add its own.

**Test.** `TestDistanceIsNotTakenForCongestion` and `TestAnotherNodesLoadIsNotTakenForDistance`. The tester's script now has all 1,800 acknowledged.

**Cost.** If links slow down while much is under way, the window first shrinks, until a trip is light enough to tell. A validator that keeps long entries in every block can keep it from telling.

**What failed.** At first heavy trips could raise the time too. But loads of policies made rounds fail, so that 428 KiB took 37 s at 10 Mbit/s, and that passed for distance. Now only trips with up to 128 KiB can.

**What was rejected.** To let the quickest trip age: under a lasting burst every recent trip is loaded, so the aim would climb without end.
