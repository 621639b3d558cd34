# PLUG2: a watch slept through a deadline and the end of cover

**Found** by a tester of the clients and connectors, on four real validators.

**How it showed.** Two policies with no `incident` were watched daily. A deadline passed on one, and a river rose on the other. Cover ended before the next check, the watch was dropped, and no later claim could be paid.

**Cause.** Checks went by the schedule alone.

**Fix.** A watch also checks at `not_before`, at the deadline, and when such cover ends. The last check's claim is dated at the cover's last moment. See [dates in watches and sweeps](../dates-in-watches.md).

**Cost.** One check for each such moment, which all policies with that moment share, and more while the sources are down. A policy with a deadline is reviewed once when it joins, and one with no `incident` about twice when it ends. The last check reads a few seconds after the end, as a claim by hand at the last moment would.

**Tests.** `TestAWatchTakesALastLook`, `TestAWatchChecksAtADeadlineAndAtNotBefore`, `TestAWatchChecksTheLastDayBeforeItIsOver` and `TestAnUpgradePlansTheCheckAtADeadline`, in `internal/hall`.
