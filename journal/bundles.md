# One signature for a batch, and quicker SDKs

## The problem

Every node checked a signature for every row of a batch, at 10 µs each, and the log carried 75 bytes for it. TypeScript took a millisecond to make each. Go and TypeScript also sent one batch at a time.

## What is signed

Rows must stay separate: a node refuses some and carries others, in any number of entries.

| option | a row among all 500 | a row alone | |
|---|---|---|---|
| the list of digests | nothing | 16 kB | under overload, most rows are refused |
| a tree, and a path with each row | 288 bytes | 288 | worse than a signature |
| **a tree, pruned to the rows in each entry** | 3 bytes | 300 | chosen |

The first two were only reckoned. A row is padded to 32 bytes, a tree names each row once, and the shared name is bounded, so a liar still pays in bytes for the hashing that it causes.
The client lists the digests. A node could work them out, but one row that it could not read would then spoil all the others.

The lab's clients ask one question at a time, so its scenarios gain nothing from this.

## The SDKs

Seconds on four validators, by turns with 10c770f6, on a machine with twice as much work as cores. Nodes and SDKs changed together, and the changes were not timed apart.

| | before | after | budget |
|---|---|---|---|
| 10,000 asks in Go | 10.3, 9.2, 10.0 | 3.5, 2.1, 1.5 | 4 |
| 10,000 asks in TypeScript | 28.8, 20.8, 22.1 | 6.7, 6.4, 6.2 | 8 |
| 40,000 policies in TypeScript | 17.7, 14.1, 12.9 | 7.6, 7.2, 5.8 | 5.5, **missed** |

With one signature a batch, TypeScript needs no import that only Node has. Eight lots of policies at once took 8.9 and 7.4 s, so it sends sixteen.

**A wait** makes 3 requests in 17 s, where it made 8. A liar's hold looks like any other, so other nodes join it at growing intervals.

**Retry-After** is kept for each node and call. Were it kept for all nodes, one liar could stop a client for an hour. Appeals ignore it, since their window is running.

**A webhook** whose receiver takes 50 ms got 6,900 and 7,100 events a second, where it got 1,230. To give every hook 384 requests would let slow receivers take 98,000 sockets. So each keeps 64, and borrows the rest from 1,024.
