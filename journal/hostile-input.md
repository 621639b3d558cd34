# Hostile input: every item was bounded, and their product was not

**Problem.** Each package limited its own input: a request's bytes, an expression's steps, a block's size. Reading them
together as an attacker, we found no crash and no split, but several cheap ways to stop every node at once. Each is now a
test, which was run against the code before its fix. Times are single runs on one core of a busy shared machine.

| attack | before | after |
|---|---|---|
| one request for 9,000 policies, on a template whose `require` takes 3 ms | 28 s in the hall | refused after 0.26 s |
| 4,000 questions in a block, on a template whose prompt takes as long | 14.7 s | 450 taken, in 1.7 s; the rest told to retry |
| a validator replays a refused template 500 times | 5.4 s | parsed 7 times, 0.17 s |
| a validator carries 50,000 forged requests | all checked | under 500 checked |
| 8 of 40 members offer entries that fill a block exactly | 0 of 31 honest entries in it | all 31 |
| a batch of 500,000 CBOR nulls | 500,000 records for the hall | malformed |
| contracts that are mostly the names of askers | 2 million of 256 KiB allowed | 1 GiB an application |
| strangers start 1,000 large uploads | all held | 16 |

A template of 60 expressions, each within its limit, took 70 ms a policy. Templates now have a limit as a whole.
Fetches queued without limit behind sites that hang; they now give up after 10 s.

## Who pays

- *A budget for each block* is simplest, but whoever comes first spends it, and the proposer chooses who comes first.
- *The application pays for all that it signed* lets any validator drain it, by replaying its requests.
- *The carrier pays for what is refused* lets a hostile application silence an honest validator, by sending junk through
  it. The API cannot keep all of that out: it leaves late appeals for the log to judge.

These were reasoned, not built. We chose to charge an application for work done on its behalf, and a **pair** of carrier
and application for work that came to nothing. A proposer could still frame a carrier by repeating its batch, so the
hall remembers recent batches. Questions are rationed apart from templates and contracts, so that replaying the one
cannot hold up the other.

Signatures are checked ahead of the hall, on all cores, which would have undone the saving. The inspector now stops
checking ahead for a validator whose requests the hall does not ask about.

## Prices

CEL's own estimate is a poor price. It puts the examples at 5,000 steps a question, nearly all for copying URLs of the
greatest length, where they take 10 µs; a nested loop really takes 80 ns a step. So we estimate twice, with the shortest
and the longest texts, and price the difference as copying.

That was a wrong guess too. Sixteen text operations on 8,000 characters took up to 109 times their price: CEL counts
`size`, `int` and `double` of a text as one step, and `strings.quote` as a copy. With prices of their own, the worst of
the sixteen is `strings.quote`, at about ten times. Charging it in full would ration ordinary contracts, which quote a
statement that is nearly always short. Metering as they run would be exact, and doubles the cost of every expression.

Parsing is priced by the byte, at the worst that we could write: 327 ms for 6.7 kB of nested lists. One template of full
size might therefore hold up a block for a second or two. A compiled template kept up to 7.8 MB.

## A live flood

One of four validators, each limited to two cores, appended as fast as its log would take, while a client asked two
questions in turn. The window was 1 s. One run each, after the fixes, with a harness that we did not keep:

| the flood | acknowledged in | final in | an honest node's peak memory |
|---|---|---|---|
| none | 0.2, 0.2 s | 6.4, 3.3 s | 91 MB |
| forged requests | 0.3, 0.3 s | 6.9, 5.0 s | 316 MB |
| batches of one nonce | 1.0, 2.3 s | 9.1, 6.3 s | 173 MB |
| 500 kB of padding | 0.3, 1.2 s | 6.7, 5.4 s | 333 MB |
| 150,000 votes for no ballot | 0.8, 0.6 s | 7.6, 5.7 s | 346 MB |
| nulls | 2.4, 0.5 s | 10.4, 6.5 s | 549 MB |

The forged requests put about 7 MB a second on each disk. The runs lasted under half a minute.

## Left open

Junk that is well formed still fills blocks, and nothing proves it to be junk: a late vote looks the same. A faulty
proposer's block can hold 16,384 batches, each a signature check. Batches are [no longer CBOR](node-cpu.md), so there are
no nulls to refuse. No flood has been run for long, or by a third of a large network. [SECURITY.md](../docs/SECURITY.md) has the rest.

## Ten minutes of fuzzing each

All 21 targets ran for ten minutes at `923e066`, one worker each on a busy machine, and none failed. Most tried between 50,000 and 5
million inputs. The hall's and the snapshot frames' are slow, and tried about 5,000 each in a second run with more workers, which is
thin. The files that founders exchange came later; their targets have [run for a minute each](membership.md#an-independent-review).
