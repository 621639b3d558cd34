# D72: one silent node could hold a TypeScript stream for ever

**Found by** the outside check, in which the TypeScript SDK's stream was twice very slow to catch up.

**How it showed.** On four validators under faults (seed 748700), the Go and Python streams had about 6,500 results 250 s in, and TypeScript had 1,107. It had been silent for 43 s and for 30 s
while the others went on, though a turn at a node lasts 9 s. Its process held 152 sockets. No result was skipped or false.

**Cause.** The SDK ended a turn by aborting the signal that it had given to `fetch`. With `redirect: "error"`, the `fetch` of Node 20.20 forgets that signal at the first garbage collection
after the headers have come. A few lines with `--expose-gc` show it every time. The turn then lasted as long as the node chose, so one that was cut off, or a liar who sent only comments, held the stream.
The caller's own signal was lost with it, and a stream that was left kept its connection. Any other call could be left with a reply that never ended, and three of those took all its places.

**Fix.** `pieces`, which reads every reply, heeds the signal itself and cancels the body. That also holds for a `fetch` that the application supplies.

**Tests.** "a stream leaves a node that falls silent", after a 200 and a 503, "a stream that is left hangs up" and "a call hangs up on a reply that never ends".
With the same seed, the TypeScript stream's longest pause was 21 s, against 19 s and 22 s for the other two. It had all 6,886 results 270 s in, and its process held 6 sockets in mid-run.

**Cost.** None is known. Its signature checks are pure JavaScript, and it still trails the others: in that run, on a crowded machine, by 46 s at the end.
