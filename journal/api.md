# The API and its client

**A reply must never be older than the request.** A node that lags would otherwise show `pending` after another showed
`final`, or 404 for an acknowledged question. Sealed results are served at once; everything else waits for a nonce.
The first draft trusted the fate of a write without one, since the request had just gone through the log. It need not
have: a lagging node can meet an *earlier* copy, carried by another node, and report that copy's stale status or refusal.
So a write sends a nonce beside the request, which costs no extra wait. The one exception to "catch up, then refuse" is an
appeal. Catching up takes as long as asking the log, and the window is running, so the log decides.

**An ended question holds only what its proof covers.** Books are kept by the asker's key, arguments, metadata and times, so
those are sealed in the result, with the template and the terms. The rest is in the record, whose digest is sealed. A test walks
the fields of `client.Question` by reflection and falsifies each, so a new field without a check fails it.

**A slow node is joined, not abandoned.** An acknowledgement takes two trips through the log, one for the request and one
for its seal. With a timeout for each attempt, a log slower than the timeout would acknowledge nothing, however often the
client retried. So after 3 s the client asks another node as well, up to three at once, and takes the first proved reply.
This was reasoned, not measured against the alternative.

**Refusals cannot be proved.** Asking over a third of 400 nodes to confirm every late appeal would cost more than the
appeal, so the client asks two. Two liars can thus turn a request away, though never fake its acceptance or its result.

**Cost.** With huma's validation, a read takes 12 µs for an ended question and 22 µs for an open one, sockets and the log
aside (`go test -bench Read ./internal/api`, one run on a busy machine). At 50 a second a node, nothing there needs tuning.
40,000 policies took 3.8 s on 7 validators (`go test -v -run Policies ./e2e`), in requests of 256 KiB, four at a time.

**What the demo found.** It prints the client's time beside the hall's, and a 5 s window took 8.9 s. An idle log makes a
block a second, while the hall's clock stepped by at most 0.5 s. Letting only empty blocks step further changed nothing,
since a block's time is that of the votes on the one before. With a cap of at least 1.25 s for every block it took 5.6 s.
