# HEAR15: a claimant steered round a primary that said that the closure began a day later

**Found by** a tester of hearings, on four real validators.

**Cause.** The primary's usual page counted only if it gave the same beginning, within the tolerance. One that withdrew a notice counted as silent.

**Fix.** It counts if the policy could pay the two as one incident, or if it disputes a report. A page that only says that the port is open has no date, and looks like a later all-clear, which stays a limit.

**Test.** `TestThePrimaryDecides`, in `internal/hall`.

**Cost.** A claim that only the press has can end in a conflict, while the primary's usual page disputes another.
