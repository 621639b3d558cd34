# Learn a provider, and do not ask the operator

**The problem.** The defaults fitted the lab's stubs, which answer in a second. Three trials showed what real providers do to them.

- With models of 20 to 45 s, seven validators answered none of 47 questions. Half of the calls passed the timeout of 30 s, and most good replies were then lost with their probes.
- Four validators on one local server left 239 cancelled calls in 100 s, and not one reading. They said that the models could not be reached.
- Against a quota of 200 calls a minute, each validator drew about 860 refusals a minute.

Each could be cured by a setting that the operator had to guess. Now nothing needs to be set.

## The check for a cut prompt

Some servers cut a long prompt and answer as if they had not. The old check held each reply until a padded copy of its prompt had been counted, one probe at a time.
It threw the reply away if the probe got a 429, and it probed again whenever a count looked low for the prompt's bytes. Russian has 6 bytes a token, so every Russian page looked cut.

We kept the one sure fact, that no token is shorter than a byte, and changed where the context's size comes from.

| option | verdict |
|---|---|
| Ask the server | Chosen, for llama.cpp, Ollama and vLLM. They are the servers that cut, and the ones for which a probe takes minutes |
| Read a gateway's catalogue | No. It gives the model's size, and the server behind it may have been started with less |
| Believe a setting | Chosen, with one probe. Without it, a wrong setting would let cut prompts count |
| One probe for the longest page at each start | No. It costs 48,000 tokens that most validators never need, and is over small accounts' quotas |
| Probes of bare padding, beside the call that needs one | Chosen. Only the first reply after a start waits for one |
| Trust any count that is under half of the context | No. It holds for the servers that we know, but a test has one that keeps less ([READ12](bugs/READ12-prompt-cut-in-blocks.md)) |

A probe that fails now only makes the next ones shorter. The prompt is then counted in pieces, which are tried again after a 429. A probe's `Retry-After` holds back no other call.
A count is judged against characters and not bytes, and a low count that proves true is remembered.

Twelve Russian pages now take 1.2 times the tokens of their readings, where real ones took about eight times. A page of 6,800 tokens on an account of 30,000 a minute is answered, where it stalled the validator.
That page still costs about six more calls each time, since no probe can pass the quota. `context_tokens` ends that.

## The timeout

It starts at two minutes, and follows four times the slowest recent reply. We first meant to restart a call's clock whenever an earlier call was answered, which suits a server that queues.
But a provider that hangs would then hold its slots for ten minutes, and a validator that shares its server sees only its own replies. Doubling after a timeout is simpler, and serves both.

A timeout is reported as slowness, and the call is tried again for as long as its hearing wants it. If later calls have been answered meanwhile, it is that page which takes the model too long, and it is given up after three tries.

## The slots

The limit lives in the judge's queue, and not in the model's client. A client that refused calls by a learned rate would leave the judge believing that it had room.
It would go on making the calls that only save seconds, report no backlog, and tell the door of slots that it does not have. The simulator also runs the judge, and so learns as a validator does.

| after a 429, the limit is | what happens |
|---|---|
| half of what it was, as in TCP | A quota refuses for many seconds on end, so it falls to one. With calls of 15 s it takes minutes to come back (reasoned) |
| the calls still under way | Right for a limit on calls at once. Under a quota those drain to none (reasoned) |
| the greater of that, and last minute's replies times their latency | Chosen. Each reading is right for one kind of limit, and too low for the other |

In the judge's tests it then gets over 85% of what a provider allows, with at most two refusals a second, whether that is one call at once, twenty, or 200 a minute.

A page that is over a quota by itself is refused for ever. As the oldest call it took every trial after a refusal, and its application's other hearings got no call at all.
So a call's refusals teach nothing after its third, and its rests double up to six seconds.

A server that queues gives no 429, only timeouts. Our first rule let the limit grow while replies took under twice the quickest. A server with one slot then timed out 31 calls in ten minutes, and gave 15 replies of 30, since in a queue even the quickest is slow.
It now grows only on a reply that is prompt, no slower than before, or out of order. A queue gives none of those.

Since `slots` is now only a ceiling, its default rose from 64 to 128. With models of 5 to 30 s, 64 slots carry at most 1.16 questions a second among seven.

## The door after a burst

A small network went on refusing every question for three or four minutes after a burst. The door believed a rate only from 16 hearings in 10 s, which a network of one a second never shows.
So it priced hearings by the time of a reading, and that time includes the queue. The queue was counted twice, and the readings stayed long until it had gone.

We did not take the queue out of the readings, since deadlines need it there. A lane now also keeps its rate over two minutes, which counts only while the quick one does not.
In `sim`, seven validators that end one hearing a second take questions again with 550 left, which is the ten minutes that the door allows. Before, they were still refusing with 224 left.

## What it comes to

Seven default validators read real pages, with a quota of 300 calls a minute each. These are single runs, on a busy machine, with [kept sheets](style-sheets.md).

| models | questions a second | before | now |
|---|---|---|---|
| 5 to 30 s | 1.1, for seven minutes | it carried 0.5 | all 461, with a median wait of 34 s that does not grow |
| 20 to 45 s | 0.2, for four minutes | none of 47 | all 47, with a median wait of 50 s after the first two minutes |

## Fields that only some servers take

A server that refuses `max_completion_tokens`, or charges for its prompt cache, shows that in its first reply. So those are learned too. A list of vendors by name or address would miss every gateway and every Azure deployment.
None of this has met a vendor's own service. The mocks follow the vendors' documents and their users' reports.

It has met one real local server. `scripts/real-model` ran to its end once, at commit ef130b0b, with SmolLM3-3B in one slot on three busy cores. Four validators on default settings shared that slot, and settled a claim rightly in a test of 214 s.
In doctor's exam, whose answers are model-labelled, the model read 37 of 54 reports rightly and 13 wrongly, and 4 replies were refused. Of 24 pages that are silent or disputed, it read 11 rightly and 11 wrongly. So it is still too weak to judge.
