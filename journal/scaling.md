# A plan for 10,000 questions a second, 1,000 validators and a million contracts

On paper, with one sim behind it. Nothing here is built.

**What sim says.** `scenarios/extra/next-size.yaml` has 1,000 validators, 10,000 questions a second for 30 s, and twice the model
slots. With 0.5 s to the log, those taken had a p99 of 19.5 s at 15.4 seats, with no violation. Seats do not grow with the network:
the bars depend on the *share* of liars. But a third were refused, with the models half idle, and it could not start with a million
policies. Sim does not charge for CPU, so the rest is arithmetic from the full-size runs.

Run again at 317a3cd, it gave 17.1 s at 14.6 seats, with a quarter refused. The first row below has eased since: losing a tenth no longer
tips it (`losing-a-tenth.md`), but the serial work of a block fell by only a third, so it is still the first to break.

**What breaks, in order.**

| | limit | why |
|---|---|---|
| 1 | applying the log, at not much over 2,500 a second | One goroutine applies every vote. At the peak it is busy 40% of the time on a typical machine, and the slowest already lag. Losing a tenth was enough to tip it (`bottlenecks.md`). |
| 2 | one application's ration, about 5,000 a second | It may use half of the hall's time (`hall/budget.go`). This is the likely cause of the refusals in sim. |
| 3 | memory, between 400,000 and a million contracts | Every contract is in memory and in every checkpoint, and one application may keep 1 GiB. |
| 4 | signatures, at 1,000 validators | Each block has two votes from every validator and a batch or two: 2.5 times today's, whatever the load. Blocks would slow to perhaps 0.6 s. |
| 5 | the network and the disk | 11 MB of log a second to every node, and over a terabyte a day of results and records. |

**The plan.**

1. Keep idle contracts in the store, and only those with open questions in memory.
2. Split contracts over several logs by a hash of their id. Nothing in the protocol crosses contracts: a docket, its state and its
   ballots are its own. Only idempotency keys (which would be scoped to a contract), allowances and standing do, and they can be kept
   for each log.
3. With every validator on every log, that spreads applying over cores, but saves none: about 4 cores a validator. It is the safe step.
4. To save them, each log would have its own validators. But a sample of a network that is a third faulty is often over a third
   faulty itself, so this needs a weaker assumption, such as a fifth, and groups of about 400. Audits could still be drawn from everyone.
5. Before either, put fewer bytes on the log. Shared ballots cut a story's seats by a third (`shared-ballots.md`).

One contract can never be split, since its outcomes are ordered. One has taken 500 questions a second.
