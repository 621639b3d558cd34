# Refusing before the log runs away

## The problem

The door refused questions when the models or the hall were short, and never looked at the log. Among 400 real validators the step passed 1.5 s at second 45 of the peak, and the first refusal came at second 65.
By then 60,000 questions were open, and those that were taken waited up to 85 s. The door then swung: 2,182 refusals a second, and ten seconds later 3. It only opened and shut, and a question's votes reach the log seconds after it is let in.

## The options

| option | why, or why not |
|---|---|
| Lower the budget of seats when blocks are slow | An earlier version did. A third of proposers can make blocks slow, so liars could then cut the calls of every application, appeals too |
| Refuse whenever the step is long | A distant or quiet network would refuse for ever, and gain nothing |
| Compare the step with the quickest that is remembered | Links that become slower for good look like an overload until the memory fades. If it fades, so does the guard |
| **Refuse a share, when the step is long and also calls many seats** | Chosen. It has no memory. A slow step with few votes has none refused, and one with that many nearly fills its blocks, whatever the cause |

The share grows with the excess, so the door settles and does not swing. Only nodes apply it, since a refusal by the hall would cost the log as many bytes as taking the question.

## What it gains

These are single runs of `sim --loop real` at 100 validators. Their costs are those of rules 4, which are about twice too slow for `surge`, so that the door has work to do.

| the step and the seats at which refusals begin | `surge`: final, refused, p99 | the same, with a hall that states twice the pace | `peak` in three regions: refused |
|---|---|---|---|
| never | 57,639, 33.6%, 54 s | 57,398, 33.8%, 54 s | none |
| 1.5 s and 128 | 59,814, 31.1%, 56 s | 62,365, 28.1%, 60 s | 0.06% |
| 1.75 s and 150 | 60,669, 30.1%, 53 s | 60,151, 30.7%, 55 s | none |

Refusing sooner ends up refusing fewer, since the log stays nearer to its best pace. We first chose 1.5 s, but that refused a little of `peak`, which must never happen.

**1.75 s was still too soon.** On 400 real validators in three regions, the step touched 1.88 s for a few seconds, and the door refused 0.14% of `peak`. The network was already recovering, since the story had ended.
Votes had also become smaller, so that 150 seats for each validator no longer filled a block. **The door now begins at 2 s and 200 seats,** which is a full block among 400. That has not run on real machines.

| `surge` in sim, on later code: final, refused, p99 | with the costs of rules 4 | with today's costs |
|---|---|---|
| 1.75 s and 150 | 63,117, 27.3%, 53 s | 64,023, 26.2%, 45 s |
| **2 s and 200** | 61,348, 29.3%, 52 s | 64,224, 26.0%, 46 s |
