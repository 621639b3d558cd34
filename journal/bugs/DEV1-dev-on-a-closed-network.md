# DEV1: `dev` times out when it starts on a closed network

**Found** while the upgrade from rules 4 was built.

**How it showed.** `tallyhall dev`, on a network that had been closed for an upgrade, gave up after two minutes and stopped its validators. They must be running for the network to be opened.

**Cause.** It publishes the examples at each start. A closed network answers every write with 503, which the client retries.

**Fix.** `/v1/status` says `closed`, and `dev` then publishes nothing. New examples are published at the next start after the network is opened.

**Tests.** `TestTheStatusSaysThatTheNetworkIsClosed`, and `TestAClosedNetworkIsSentNoWriteAtItsStart`, whose node is a mock. It has not been run on real validators.
