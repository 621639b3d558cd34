# A seat's own answer

**The problem.** The first judge voted yes or no on a leader's proposal. Much of its 1,986 lines went on seeing the pages as
the leader had: watching, looking back, recalling, and alerts. It counted silence as a vote, took three redirects to one page for
a quorum, and could read only addresses that a template predicted. With answers as votes none of that machinery is needed, so
we wrote it again. [docs/JUDGING.md](../docs/JUDGING.md) says what it does now.

It has about 1,500 lines, where we had aimed at 1,100. Finding reports and hearing each site take 260 of them, and telling a
validator's trouble from a subject's 190. The first judge did neither.

## How much to read

All of these are `sim` on `peak.yaml` at 100 validators, one run each, with the steering of that day. Differences of under
half a second at p99 should not be trusted.

| a seat reads | wait p50 / p99 | story p99 | seats | pages a question |
|---|---|---|---|---|
| all three sites while any slot is free | 14.5 / 26.8 s | 31.1 s | 14.5 | 38.1 |
| all three while a quarter of the slots are free | 14.8 / 27.5 s | 30.0 s | 14.6 | 35.4 |
| two, and the third after 1 usual latency, or if they differ | 15.3 / 28.6 s | 33.2 s | 15.0 | 32.8 |
| the same after 1.5 latencies | 15.4 / 28.7 s | 34.0 s | 15.0 | 31.7 |
| the third only if they differ | 15.6 / 28.7 s | 32.6 s | 15.1 | 31.3 |

Six pages a question buy about a second at the median and two at p99. Neither is right for everyone, so a template chooses:
`fast` is close to the first row, and `thrifty` is the fourth. Waiting out a slow call saves almost nothing, and a real provider's
call can hang for half a minute, so even a thrifty seat does not.

Two more were tried against the second row.

- **Not reading again when the sites differ** cost more than it saved: 15.7 seats and 36.4 pages, with the story's p99 at 35.5 s.
  A stray vote calls in more seats than a second look takes calls.
- **Making the second and third readings at once** gained nothing over making the third only when needed (27.5 against 27.3 s).
  We had guessed that a committee would feel its slowest seat's extra second. It was removed by the commit "judge: a third reading
  is made only if the first two differ, since making both at once gained nothing".

## A slip that nothing shows up

The quorum catches a model's slip because the slipped reading disagrees with the other sites. We overlooked that a template
which takes "the largest number that a quorum reach" lets sites disagree. With 50, 60 and 72 hours, a slip on any of the three
pages can move the seat's answer.

A test on seven real validators hung once in three runs. We then ran 400 such claims. Three ended undetermined, and one waited on
a validator whose model kept inventing a closure on a page of other news. We first had a seat read again when fewer than a quorum of
its sites stated its answer by themselves. Of another 400, none ended undetermined, and one still waited on seats whose models made no sense
of a page. But a slip of 60 to 51 agrees with the site that says 50. So a seat now reads again whenever its answer rests on a report that differs from it.
If the slip and the site that it happens to agree with are read first, and settle the answer, it still goes unnoticed.

## Whose trouble is it?

A validator that says "my web is down" is drawn last, and if enough say so, questions wait. Applications choose what is fetched,
so counting failures would let one application with dead sites stop the network. A failure therefore only starts probes, of pages
that have worked for several applications, or of a fixed question to the model.

Two things were wrong in the first version, and were found by reading its transcripts.

- One dead site had the healthy ones probed twice a second for as long as it was asked about. A probe that succeeds is now
  believed for five seconds.
- If only one application had ever been served, it could kill its own sites and keep every validator "down" for good, since no other
  application's hearing would be seated to show otherwise. In that case the report now lapses each minute.

## Replies

Of 30 replies written to imitate real models' quirks, the first parser refused 17, and retried them unchanged. It also let an answer
stand whose quote was invented. That set has grown to 72 replies on 11 real pages. The parser now reads 67 at once. Of the other
five, two have a quote that is not on the page, and three leave a field unknown. Those are asked again, once, with the reason.

We thought of taking an answer with no real quote, given twice, as silence. That would be right for a model that imagines things on
an unrelated page. But a model that cannot quote at all would then find nothing reported anywhere, and claims would be denied at their
deadlines without a word. So it counts as nonsense, and is said aloud.

The check is only that the passage is on the page. A real model of 135 million parameters backed a wrong answer with the one word
"Gale". We set no least length, because a table's "MAXIMUM" or "yes" is a fair quote, and a longer one proves no more.

That model's replies were cut off in 9 calls of 12 when held to a schema. We guessed that it was filling a list of quotes without
end, and asked for one quote instead. It was 9 of 12 again.

## The providers' clients

Each vendor's SDK served one call. Speaking both protocols over plain HTTP took the program from 126 MB to 82 MB, and 24 lines out of
`go.mod`. The cost is that we must follow the protocols' changes ourselves, and an operator's `parameters` and `headers` are the way round one meanwhile.
