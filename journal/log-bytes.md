# Log bytes: why 800 a question is out of reach

**Problem.** At 400 real validators the log took 1,118 bytes a question, and the target is 800.

## Where they go

No full-size real log was kept, so each row says where it is from. The sim is `go test ./internal/lab/sim -run - -bench LogBytes
-benchtime 1x`: 400 validators, 30 s of `peak`. It has 14.3 votes a question; what the other rows leave of 1,118 implies 16.5.

| a question, before the change below | bytes | of which random | from |
|---|---|---|---|
| commitments, 18.6 each | 266 | 229 | sim |
| reveals, 18.2 each | 244 | 214 | sim |
| dissents: one, with its field and answer | 57 | | sim |
| the 2.2 more votes of a real run | 87 | 68 | the remainder |
| requests, appeals included | 151 | 68 | sim |
| the proposal: answer 44, two passages 64, the rest 19 | 127 | | bench at 10 validators; the rest by arithmetic |
| 1.64 batches: signature and header | 117 | 105 | arithmetic, at 3,700 a second |
| seal shares | 49 | 47 | arithmetic, at 5.5 blocks a second |
| nonces, for reads | 20 | | at most one a batch |
| | **1,118** | **731** | |

**The floor is about 890.** Commitments, salts, signatures and shares are 731 bytes that no encoding shortens. The claim's own key,
policy and arguments (70), the answer's values (27) and the passages that the design promises (64) come on top, before a byte
says which ballot a vote is for. Only fewer votes (40 bytes each) or fewer batches (71 each) lower it.

## Done: answers without their field names

Everyone who reads an answer has its template, so proposals and dissents now give the values alone: `[true,53,"…"]`. The hall still
keeps, shows and hashes the canonical object. A proposed answer went from 44 bytes to 27, and a dissent's text from 52 to 36:
**33 bytes a question, or 3%**. Ten real validators, who seldom dissent, went from 1,334 to 1,315, in one run each. It is no slower to
read: 0.7 to 1.9 µs on the four examples, against 1.1 to 1.9. It has not been run at full size.

## Not done

| | would save | why not |
|---|---|---|
| dropping commitments that land after their ballot is decided | 4 | We expected ten times that. In sim only 0.23 a question are that late, since a released seat already stops work. |
| a passage as a change to the one before | 9 | Measured on stub pages, which flatter it, and a few bytes could then expand to hundreds. |
| deflating the passages | 14 | Every node would inflate every one. |
| ballot numbers in bits, not varints | about 15 | They are already steps, of 2 bytes for some 11 bits. |
| a salt of 80 bits | 92 | It weakens hiding, and would still leave about 990. |
| each salt as the lock of a later vote | about 240 | Below. |

**What a commitment needs.** Whoever finds two salts with one commitment can choose their vote late, and at 128 bits that is a
birthday search of 2^64 hashes. So the commitment cannot shrink. It is safe only because the search cannot begin until the ballot and
proposal are known, seconds before the vote.

**What a salt needs.** It must outlast a search of a few seconds, for one vote at a time. At 128 bits it has far more margin than
the commitment, and at 80 it would still be the stronger by 65,000 times. `record.Salt` is the one line to change. We left it, because bytes
have never been the bottleneck, and giving up margin would not reach the target.

**The one design that comes near.** Let each validator keep hash chains, one for each vote that it has open. A commitment is then
a chain's number and a masked vote, the reveal is the chain's next link, and that link locks the next vote: about 22 bytes a vote in
place of 37, and about 850 a question. But the hall would keep some 200,000 chains in memory and in every checkpoint, and touch
one twice for each vote, on the one goroutine that is our bottleneck. And a collision, once found, could be saved for a vote that is worth
it. It trades CPU and binding for bytes, the wrong way round, so it was not built.
