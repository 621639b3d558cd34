# A question is drawn by the block that carries it, and dated by the next

**Problem.** Since [X5](bugs/X5-backdated.md), every request but an appeal waited one block for its date, because a faulty proposer can date its own block a few seconds back.
That block came before each question's draw and its receipt: one of the 4.5 blocks to a receipt among 400, and a whole step of every wait.

**What must stay true.** No question is dated before it was sent. And whoever dates it must not be able to get rid of a draw that it dislikes. The next proposer combines the seal, so it knows the draw as it picks the date.
If it could have the question refused, a bribed third would get a second draw for a third of their targets, and a wrong "no" would rise from 1.7% to about 2.5%.

## Options

| | why not |
|---|---|
| Keep the question waiting, and seed its draw from the seal of its own block | The dating block would still decide whether it is taken. Signatures, keys, rations, room, covers and `max_age` all go by the date or the clock, and each would need its own exception. The receipt would come no sooner, and seats could not begin on the flooded seal |
| Date it by its own block, plus the most that a proposer can cheat by | Every question would be dated seconds ahead, and so after a cancellation that followed it |
| Date it by the median of its block's commit | The next proposer chooses which votes that has, so it still has a choice |
| Cap the date, so that it cannot pass a boundary | After a long halt the cap would be a backdating of its own, since late rounds accept old stamps |
| **Take it at once, and give it the date afterward** | chosen |

## The rule

The hall takes a question with the block that carries it. All that could refuse it is decided there, by a proposer who cannot know the seal. The receipt is under that block's root.
The next block then gives it its date (`kernel/undated.go`). No reader sees the question in between, and a node holds the receipt back until then, so nobody is ever shown two dates.

It gets its hearing at once only if no date could give it another. Otherwise it gets one with its date, exactly as before. That is so in these cases:

- Its subject or its award reads the clock: `today`, `asked`, `not_before` or `deadline`.
- Its policy has terms that are yet to begin.
- It could join a hearing of an earlier block. Whether that is recent enough turns on the date.
- It takes its position when it is asked, as in a market.
- It would end at once, since its policy needs a move or its subject fails.

Two kinds of question still wait in the lobby, with no draw. One has a signature or a key with under 30 s left, which a backdated block could otherwise revive. A first round allows a few seconds of backdating. It takes a dozen failed rounds, and so minutes, to allow 30. So after a gap of over 30 s between blocks, any question waits that could expire at all.
The other follows a waiting request in its own batch, so that a policy is made before a question that was sent behind it.

Appeals are as they were. They count in the block that carries them, however near the end of their window.

## What we got wrong

- We meant to serve the receipt as soon as its block lasts, a third of a block sooner. But the reply shows the question, and that would have had a date which then changed.
- A question that waited for its hearing first kept its own block's height. It could then have joined that block's hearing with an ordinary count, after the dating proposer had seen the draw. It now counts as asked in the dating block, and so needs a sure count.
- A checkpoint encodes a hearing's asker beside later blocks, as something that never changes. Its date now does, so that is copied first.

## What it gains

In `sim` with the loop closed (`--loop real`), on a quarter of the peak among 100 with seed 12, one run each: the median wait falls from 11.51 s to 11.02 s, and the p99 from 19.80 s to 19.29 s.
That is one step, which was 0.47 s. Seats, pages and fetches stay within 1%.

On ten real validators, a receipt takes [2.5 blocks where it took 3.2 to 4](seals-beside-the-log.md#on-real-processes).

## Against liars

With the tactic `misdate`, liars reverse their blocks' requests and put their dates 1.8 s on. We ran `third`, `cheaters`, `stealth`, `targeted`, `wronged` and `withhold` among 100, for 40 s each. No run had a violation or paid a cheater.
All kept their limits with that tactic on seed 7201, and with their usual tactics on seed 7202. With `misdate` on seed 7203, two did not. Both runs give the same record if questions are dated by their own blocks, so this change is not the cause.

- `targeted` stopped 9 of 231 claims, and may stop 3%. Seven of the nine ended undetermined. It stops 10 without the tactic, and stopped 9 before either change, so that limit does not hold on every sample as small as this.
- In `withhold`, half of the questions took over 10.1 s to be accepted, and the limit is 9. It is 7.9 s without the tactic, and was 8.8 s with it on the other seed. The likely cause is the hall's clock. It may not outrun the dates, which stand almost still
  after a late one, and it makes up only 1.25 s of that. So liars who keep dating their blocks late stretch every deadline and window. That costs time and no answer, and is not mended: see [MISDATE1](bugs/MISDATE1-late-dates-slow-the-clock.md).

## Left undone

A template that reads `today` gets its receipt sooner, but not its draw. It could be drawn at once whenever midnight is far off, but a halt that lasted past midnight would then need a second draw, with a sure count.
