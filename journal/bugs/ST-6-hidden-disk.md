# ST-6: a liar hid the one current disk in a recovery, and final results were lost

**Found by** an independent review of storage.

**How it showed.** A liar wrote an older block over the holding of the one operator who had a current disk. The others saw four taking part, confirmed a time a few seconds before the halt, and recovered without it.

**Cause.** Holdings were not signed, and two thirds of the endorsements were enough. The holder's own command would have objected, but nobody waited for it.

**Fix.** A holding counts as a validator's only with its signature. And the command waits for the endorsement of everyone who is not named in `--without`. Each operator judges the plan by its own
holding as it made it, and not as the folder shows it. So an old holding that is put back gains nothing by itself, and holdings need not be bound to one folder, which has no name that all could check. An old plan with its endorsements did: see [N15](N15-old-plan.md).

How far the log had come is still each validator's word. The command now says whose, so that a liar can be left out where it used to force `--accept-loss`. A change that is proved above the newest block counts as a loss too.

**Tests.** `TestALiarCannotHideTheOneCurrentDiskInARecovery`, which now also asserts whom the command waits for, and `TestARecoveryWaitsForEveryoneWhoTakesPart`.

**Cost.** One operator who posts a holding and never endorses holds the others up, until they name it in `--without`. Holdings have a new field.
