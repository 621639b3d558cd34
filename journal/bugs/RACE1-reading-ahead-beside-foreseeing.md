# RACE1: the shelf was read ahead into memory that others were reading

**Found by** a tester of the core, with a build that had the race detector.

**How it showed.** Only as a report of that detector. `Kernel.Expect` wrote what had been read ahead, while `ForeseeAppeal` read it to learn the length of a docket.

**Cause.** A node calls `Expect` between blocks, with no lock. It was safe beside the kernel's `View`, but foreseeing an appeal uses steering, which has the whole kernel.
Looking for the same mistake found a second: foreseeing noted a policy's known pages in its folder, beside any other goroutine that was foreseeing.

**Fix.** `Expect` only keeps a pointer that no reader looks at, and the next block takes it up as it begins. Foreseeing works on a copy of the folder.

**Tests.** `TestWhatIsReadAheadIsOutOfSightUntilItsBlock`. It checks the rule, and not the race, which a short test under the detector did not bring about.

**Cost.** None.
