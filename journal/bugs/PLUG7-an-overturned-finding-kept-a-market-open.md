# PLUG7: an overturned finding kept a watched market open

**Found** by a tester of the clients and connectors, on four real validators.

**How it showed.** A feed reported a launch, and the watch claimed Yes. The feed corrected that, and an appeal overturned the Yes. The watch never closed the market on No.

**Cause.** Silence never undoes a finding, and nothing told the watch of the appeal.

**Fix.** When an appeal overturns a sure answer that gave the report, the policy notes the report as refuted. It then bars nothing there, until a sure count finds it again. An answer that was not sure does not count, since a page that has only vanished can overturn that.

**Cost.** The same row as in [PLUG1](PLUG1-a-move-made-a-watch-forget.md), and one more sure check. The watch still shows its finding, which other policies share. Appeals from before the upgrade are not noted.

**Test.** `TestAnOverturnedFindingLetsAMarketClose`, in `internal/hall`.
