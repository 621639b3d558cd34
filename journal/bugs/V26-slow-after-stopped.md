# V26: an old word that a seat was slow hid that it had stopped

**Found by** [the swarm](../swarm.md).

**How it showed.** On another seed of the swarm's past failure 19385, an appeal lacked one honest seat, waited for it for 150 s, and ended blaming slow models.

**Cause.** The seat had said that it was slow, and then that it had stopped. The two reached the log the other way round, as any proposer can arrange. So it seemed to be at work, and was never called again, not even for the last try.

**Fix.** Once a seat has stopped, its word that it is slow counts for nothing until it is called again.

**Test.** `TestAnOldWordThatASeatIsSlowDoesNotHideThatItHasStopped`, in `internal/hall`.

**Cost.** A seat that stops, restarts and takes the work up again may be called once more than it needs.
