# LEDG1: a burst on modest uplinks shut out other applications' appeals

**Found by** a tester of the core, who recorded clients' requests.

**How it showed.** Four validators had uplinks of 10 or 20 Mbit/s. One application sent 30,000 claims of a kilobyte, and sent again those that got 503. Under 1,000 were acknowledged in minutes.
Another application's appeals got only 503, at every node. Three of eight were never filed, and their wrong payouts became final.

**Cause.** The window of [LOG7](LOG7-a-burst-jams-slow-uplinks.md) grew while batches came back within four blocks, however long those took. So blocks took 12 s, and no receipt came within a call's 15 s.
The outbox kept each request whose caller had gone, so the copies filled it. It was one line for everybody, and when it was full it refused appeals too.

**Fix.** The window also aims at a time for each trip. Requests wait in lines that take turns by bytes: one for each application, within that for each kind, and within that for each key.
When there is no more room, the longest line loses its last. A request whose caller could no longer hear of it is dropped, unless it is an appeal, a revocation or the node's own.
Appeals that are to be demanded have room of their own. Those that the node doubts now wait for the window, since a flood of them could fill the log's queue as well.
Requests that are longer than the window, such as loads of policies, are spaced out while many wait and their trips are slow. Without that, 60 loads at 10 Mbit/s kept revocations waiting for 26 to 46 s, and with it for at most 6.

**Test.** Those of `internal/node/outbox/burst_test.go`.

**Cost.** A burst on modest uplinks takes longer, and more of it must be sent again. At first the window also shrank where trips were slow for other reasons ([POST1](POST1-one-stall-holds-up-loads.md), [POST2](POST2-distance-is-taken-for-congestion.md)).
A doubted appeal may wait one trip more, unless it is the one in each second that is demanded all the same.

**What failed.** With one line for each application, a revocation waited behind the burst of the very key that it ended, and was dropped with it. A window that only doubled or halved overshot to nearly twice its aim.
To send long requests one at a time, with no rest between, still kept revocations waiting for up to 40 s.
