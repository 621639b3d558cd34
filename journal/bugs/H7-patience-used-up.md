# H7: a fault shorter than the patience, or a quarantine, cost the answer

**Found by** two independent reviews, one of the kernel and one of keys and seals.

Also N10. Pages that were down for 55 minutes of an hour's patience, or a quarantine of two hours, left a clear claim undetermined, with a reason that was untrue.

**Causes.** The last try was cut off after 15 s, even while its seats were answering. Time in quarantine, and in the queue, used up the patience.

**Fix.** The time for which a hearing is due, and is passed over by a network that can work, is added to its questions' deadlines (`keptWaiting`, in `kernel/shelf_lines.go`). That covers a quarantine, and an appeal's wait for its links moves with it.
The end of the patience stops only the waiting for those who are away. A last try goes on while its seats are at work, for up to six last chances.

**Tests.** `TestAnOutageShorterThanThePatienceCostsTheAnswer`, `TestAQuarantineUsesUpThePatience`, `TestAQuarantineDoesNotUseUpThePatience` and `TestAQuarantineDoesNotUseUpTheWaitForLinks`, in `internal/hall`.

**Cost.** A question can end later than its patience alone would say. `parked.until` shows the later time.
