# Y13: dropped applications kept all the room for watches

**Found by** an independent review of payments, waiting and restarts.

**How it showed.** Four applications took all 400 checks a second, and were dropped. A year later, no other could have a watch.

**Cause.** Only its owner can end a watch, and its checks were counted though none was made.

**Fix.** The checks of a dropped or suspended application are not counted.

**Tests.** `TestDroppedApplicationsKeepAllTheRoomForWatches` and `TestASuspendedApplicationsWatchesTakeNoRoom`.

**Cost.** If the validators take such an application back after others have used its room, the network runs over its 400 until some watches end. It takes no new ones meanwhile.
