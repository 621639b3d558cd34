# D78: one lying node could hold a Python stream for ever, and fill its memory

**Found by** an independent tester, on four real nodes, one of them behind a lying front. It is the twin of [D72](D72-typescript-stays-at-a-silent-node.md).

**How it showed.** Every 2 s the front sent a few bytes that were no piece of a body: `102 Processing`, more of a header, an empty gzip block, or more of a chunk's extension.
Each stream stayed there until the test ended, with at most 5 of 21 results and no error, though a turn lasts 9 s. Other calls succeeded elsewhere, but 400 of them left 91 sockets and threads behind.
And a reply of 1,828 bytes, gzipped twice, took the client from 40 MB to 2,090 MB.

**Cause.** httpx gives its timeout afresh to each read. The SDK looked at its deadline, and at a reply's size, only when httpx had handed it a decoded piece.

**Fix.** Every request goes through `exchange.py`. Its timeout carries the deadline down to the connection, where each read and write gets only the time that is left. That holds for a connection
that is used again, over TLS, through a proxy, and for an `httpx.Client` that the application supplies. A compressed reply is refused unread, since none was asked for.

The client also kept every cookie that a node set. A liar could have piled them up, and had them sent to honest nodes of its domain. It now keeps none.

A timer that shuts the socket was not used. httpx does not say which kept connection a request has taken until the headers have come, so each request would have needed a new one.

**Tests.** In `test_liars.py`: `test_a_stream_leaves_a_node_that_drips`, the three that begin `test_a_call_hangs_up`, `test_a_compressed_reply_is_not_read` and `test_a_node_cannot_leave_cookies`.
On real nodes, each stream then had 21 of 21 results, no connection was left open, and the client stayed at 41 MB when it was sent that reply.

**Cost.** A proxy that compresses in spite of `Accept-Encoding: identity`, or needs its cookies sent back, no longer works. The SDK wraps the connections that httpx shows to a tracer, and the tests will tell if a later httpx
stops that. It cannot reach those of another kind of transport, or one that the application's client had opened for a request of its own. Those are bounded only between pieces, as before.

## Plain JSON filled the memory too

**Found by** an independent tester of the fix, on real nodes. A liar answered with 60 MB of nested lists. A Python client went from 41 MB to 2,853 MB, and its other threads stood still for 15 s.
The other SDKs had the same fault. In TypeScript that text took 1,752 MB and 9 s, and 6 MB of empty questions took a Go client to 3,338 MB.

**Cause.** Only a reply's bytes were bounded, and two of them can become a whole value.

**Fix.** Each SDK counts before it parses, and passes over what is within strings. Python and TypeScript refuse a reply of over 2,097,152 values. Go refuses one with over 524,288 items in its lists,
apart from those in answers and args, which it keeps as text. The call goes on to another node. A lower limit on bytes was rejected, since a true record among 400 validators can have many megabytes.
A page has about 512 KiB and a batch 1 MiB, so neither reaches the limit. Nor does a list or an export, which comes in pages.

**Tests.** `test_a_reply_of_millions_of_values_is_not_parsed`, `test_a_large_record_is_read_whatever_its_passages_hold`, `TestAReplyOfTooManyValuesIsNotParsedButALargeRecordIs`, and one in `liars.test.ts`.
On real nodes, the Python client then stayed at 45 MB, with no stall.

**Cost.** A reply that is just within the limit still takes about 400 MB and 2 s in Python, 200 MB in TypeScript, and 900 MB in Go, each time that the liar is asked.
Python and TypeScript cannot read a record that is over the limit. That takes twenty rounds of 400 seats, each with an answer of 250 values.

An independent tester showed that the Go SDK's count then refused a true history of a policy with long lists in its params. Params and states are now left out of it, as answers are: `TestALongHistoryOfLargeParamsIsRead`.
