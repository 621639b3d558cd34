# X2: a healthy network parked slow seats again and again, and then blamed a fault

**Found by** an independent check of the promises from outside.

Among 16 validators or more, a subject that took each of them 6 s was never answered. Each said that it was slow, the hearing was parked, and they dropped their work.

**Cause.** Steering counted "slow" with the excuses of seats that had stopped trying, and took the subject for unreadable.

**Fix.** A hearing is neither parked nor given up while seats are at work on it, if they outnumber those that have stopped, or could complete the count (`letsFinish`, in `steering/waiting.go`).
They get six last chances, which is about three minutes, and more if the models have queues. They get one if other seats wait to be called again, or the patience is over.

That let liars who say that they are slow keep a seat that had stopped from being called again before the patience ended. So such seats are now called once more before a fault is blamed.

**Tests.** `TestSlowSeatsAreLetFinish` and `TestSeatsThatStoppedAreCalledAgainBeforeAFaultIsBlamed`, in `internal/hall`.

On 19 real validators with no faults, for two minutes, the outside check found every question ended, and its two claims with slow pages answered.

**Cost.** A hearing whose sites are slow keeps its place among its own application's for longer. Liars who say that they are slow can keep one in memory for those minutes.
