# D3: a stranger who stopped reading could exhaust a node's memory

**Found by** an independent review of the API and the SDKs.

**How it showed.** An independent review asked for `/v1/history?limit=5000` and read nothing. 191 such connections grew a real validator from 165 MB to 4,209 MB.

**Cause.** A page was built whole, bounded by count and not by bytes, and kept until the reader took it. Lists, the CSV and events were alike.

**Fix.** Every reply leaves through one place, `visit.Write`, which counts any over 16 KiB against 128 MiB. Strangers share a quarter of that. A reply that finds no room becomes a 503,
or breaks the connection if it has begun. Pages of lists, history, contracts and events end at about 512 KiB. A page of a list is made in one turn, so few are ever half made.
A stream keeps no buffer while it is idle. On Linux the kernel is asked to queue little that it cannot yet send.

**Tests.** `TestStalledReadersCannotFillANodesMemory` and `TestStalledStrangersShareOneBoundOfBytes`. The review's script now leaves a real validator at 864 MB, after all of its 6,000 connections.

**Cost.** Pages are shorter, so reading a long history takes more requests: about 250 ordinary results with their proofs in each, where there were 5,000.

**Left.** Strangers who stall can use up the strangers' share, and other strangers and holders then get 503 for large replies.
