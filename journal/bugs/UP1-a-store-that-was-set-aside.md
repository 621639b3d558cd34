# UP1: an upgrade did not notice a store that had been set aside

**Found by** a tester of upgrades. A network that DISK1 had stopped was told only that it had "no checkpoint yet". And a latecomer took an old store back, unconverted, over its converted one.

**Cause.** The upgrade never looked in `data/damaged`.

**Fix.** It refuses while anything is set aside, and says what to do. The guide names a commit of rules 3 that takes such stores back. This release alone cannot, since only the old rules can run to a quiet stop.

**Test.** `TestAnUpgradeRefusesWhileAStoreIsSetAside`.
