# Streams, webhooks, batches and lists

Numbers are from one run each, on 7 validators on one busy machine (load about 30 on 32 cores), with 5,000 claims on
5,000 policies sent to one node.

**A stream that cannot skip.** Results already had a `seq`, the same at every node, so resuming anywhere looked free. It
was not safe: the proof did not cover `seq`, so a lying node could drop a payout and renumber the rest, and every proof
would hold. One remedy was to send each height's sealed tally and have clients count, which needs state that a cursor in
the middle of a height does not have. We put `seq` in the sealed statement instead, for a few bytes a result and nothing
on the log. The price is that the SDKs take every result and filter for themselves. Replaying and checking 10,000 took
0.28 s in Go. A liar can still go quiet, and heartbeats prove nothing, so the SDKs leave a node after 9 s with no event.

**No queues.** A stream reader and a webhook are each a cursor into the archive. There is nothing to overflow, and a
restart needs only the cursor. With 100 readers that took nothing and 8 receivers that hung, the last of 5,000 claims was
streamed after 8.4 s; without them, 9.0 s. The price is that a webhook has one event in flight, and one that its receiver
always refuses holds up the rest. We prefer that to giving up on a payout. Webhooks live at one node, and not on the log,
because the log is public and they have secrets.

**A batch is only its rows.** Each is signed, put on the log and acknowledged as if alone, so the hall did not change, and
a row can be retried in any other batch. 5,000 were acknowledged in 2.3 s in batches of 500, and in 17.9 s one by one,
64 at a time. Rows race to the log, so their order is lost.

**Finding a bad policy.** Contracts are created all or none. Halving a refused request until one policy was left took
27.7 s for 40,000 policies with 9 bad ones, since every good half is a trip through the log. Splitting at the index that
the refusal names took 10.0 s. The suspect is still tried alone, or a liar could have a good one left out.

**Lists.** The store gained one index, by contract and position. Open questions and contracts are found by a pass over
the hall's maps, since an index there would be more state for every node to agree on. A page out of 40,000 contracts took
22 ms with its nonce. A pass holds up blocks, so passes take turns and rest for nine times as long as they ran.

**One client, all the slots.** A fixed limit for each address would be too low for a proxy or too high to help. We reused
the hall's rule for open questions: a client may hold four times what is left free. One gets 6,554 of 8,192, and a second
still finds over 1,000. A handful of addresses can fill a node.

**An appeal sent again after the end** got 409, since the hall had forgotten it, and its sender could not tell "taken"
from "too late". The vote record names the height that took it, and that height's leaves are kept, so the API rebuilds
the first receipt. The hall did not change.

**Brightwater's cursor.** Writing the payout and the cursor in one transaction was not quite enough: a claim that reaches
the books after the cursor has passed its result would be waited for for ever. Asking returns a proved result if there is
one, so it is booked then. In one run of the test, `pay` was killed 25 times over 60 claims, and each was booked once.

## What a last reading found

No test had shown these; each now has one.

- Both SDKs fill a batch up to 1 MiB, and huma refuses a body that *reaches* its limit. A batch that happened to be full to
  the last byte got 413 from every node, on every try. The server now allows the byte; shrinking the SDKs' batches would
  have left the documented limit untrue.
- `contract create --from` dropped a misspelt key such as `asker`, and made the contract, for good, without it. It now
  reads strictly, through `strictjson`, which also replaced five decoders of which only one refused trailing text.
- A false proof in a stream cost its node nothing, though the documents say that such a node is asked last.
- In TypeScript, time that ran out between two requests of one call was the platform's error, and no `GaveUpError`.
