# The tail of slow machines

## The problem

Among 400 real validators, the p99 of `peak` was 21 s on quiet machines, and 27 s where a tenth of the machines lost over a fifth of their time to their hosts ([where the time goes](where-the-time-goes.md)).
`sim --loop real` had no such tail, so steering had never been tried against it. We gave it one, and tried steering's thresholds. **None shortened the p99, so steering is as it was.** But the model is milder than the real run.

## Showing it in sim

The loop's key `stolen` is the share that the middle machine loses, 6%. The shares are spread as the real ones were, with a tenth over 20%, and each drifts every 5 s.
A block takes longer by the cube of the time that is left. We chose the cube so that a tenth take about twice as long as the middle machine, as they really did. Nothing else was fitted.
Each validator has a share of its own, since one validator in 100 stands for one machine of four in 400.

| the whole of `peak` | p50 | p99 | seats | step | drawn last in the story | the last validator is behind by |
|---|---|---|---|---|---|---|
| 400 real validators | 13.5 s | 26.8 s | 17.9 | 0.51 s | 10% to 20% | over 100 blocks |
| sim among 100, seed 1 | 11.3 s | 20.5 s | 15.4 | 0.44 s | 9%, and at most 14% | over 100 blocks |
| sim among 100, seed 2 | 10.8 s | 18.7 s | 14.9 | 0.39 s | 7%, and at most 11% | over 100 blocks |

**So the model has the laggards, but not the real waits.** With `stolen=0`, 3% are drawn last. In the real story the middle model had a queue of up to 0.75 s, and the budget of seats fell by two fifths.
In the sim's first 65 s the middle model had no queue, and through the story its budget fell by about a tenth. The trials below therefore say little about a network that is pressed and frugal for a long time.

The model leaves out a slow machine's desk, whose fetches and calls are slower too, and the work that a node drops when it is 30 to 60 blocks behind.

## What was tried

The trials are on the branch `tail-lost-thresholds`. To be quicker, they ran 80 s of `peak` among 100, with a third of its rate and slots, and three times the cost for each byte.
That also triples what each batch costs, so their steps are too long: 0.30 s for 0.26 s, in a check among 16. The shortcut was not kept for that reason.
Each cell has seed 1 and then seed 2, one run each. A dash was not run. No run had a violation or a refusal.

| | p50 | p99 | accepted, p99 | seats |
|---|---|---|---|---|
| quiet hosts | 11.2, 10.5 | 19.3, 17.6 | 10.7, 9.9 | 15.0, 14.7 |
| **busy hosts, and steering as it is** | 12.5, 11.3 | 26.9, 20.1 | 14.1, 11.6 | 15.8, 15.2 |
| late after a step or 0.4 s, in place of 0.75 s | 12.2, 11.2 | 22.7, 20.4 | 13.2, 11.7 | 15.7, 15.2 |
| the same, and after one block in place of two | 12.4, - | 23.5, - | 13.6, - | 16.0, - |
| late only after 1.5 s | 12.4, - | 23.6, - | 13.6, - | 15.6, - |
| drawn last for 3 s after it has caught up | 12.6, 11.5 | 25.5, 20.9 | 14.1, 12.4 | 15.8, 15.4 |
| its seats are given up after 1 s, in place of 3 s | 12.5, 11.4 | 23.7, 20.2 | 13.5, 11.6 | 15.9, 15.4 |
| the models count as pressed only with a queue of 1 s | 12.7, 11.2 | 25.6, 19.7 | 14.1, 11.7 | 16.0, 15.2 |
| steering is never frugal | 12.5, - | 23.5, - | 13.8, - | 15.7, - |
| 10% of spare seats, even while pressed | 13.9, - | 25.7, - | 15.1, - | 17.9, - |
| `--steer spare=0` | 11.9, 11.1 | 22.9, 20.4 | 13.4, 11.8 | 14.8, 14.0 |
| spares only on hot contracts, once a quarter of the budget is spent | 12.0, 11.1 | 23.0, 20.0 | 13.5, 12.2 | 14.9, 14.3 |
| nodes turn away a question at 12 blocks behind, as real ones do, in place of 30 | 12.4, - | 23.4, - | 13.5, - | 15.8, - |
| they turn away questions and held reads at 3 blocks behind | 12.1, 11.2 | 22.2, 20.3 | 12.7, 11.4 | 15.7, 15.2 |

**Seed 1's p99 of 26.9 s is bad luck, and no row gains 3 s on it.** One ambiguous claim held 118 answers behind it, and a run has only 160 in its slowest 1%. Opposite changes, such as 0.4 s and 1.5 s, both "gain" as much.

The one steady effect is that of fewer spare seats. On five seeds, keeping them for hot contracts cut the median by 0.3 to 0.5 s, and saved about one seat in 15.
But on seeds 2 to 5 the p99 moved by -0.1, +0.5, -0.4 and +0.3 s. The real run also had no spares for most of its story, since it was pressed or frugal. So we did not keep it. `spare=0` has nearly the same effect, and needs no new rule.

## Wrong guesses

- **We thought that `pressed()` fired too soon,** and took away spare seats that would have covered for the slow. It does fire on any queue that is reported. But spares cost more than they save on full machines:
  two more seats a question took the step from 0.56 s to 0.71 s, and added 1.4 s to the median.
- **We thought that the thresholds of lateness had been left behind by short blocks.** Between 0.4 s and 1.5 s they hardly matter. The likely reason is that a validator which is drawn last raises the bars and leaves its model idle, which costs about what its lateness did.
- **We thought that a read could be held for 30 s at a node that is far behind.** It can, but the Go SDK asks a second node after 3 s.

## What is left

Among 400 validators, the same model later proved as harsh as the real run: see [seats in the story](seats-in-the-story.md).
Slow machines seem to cost capacity more than they cost waiting, so a cheaper block should help them most. To turn clients away sooner gained 0.1 to 0.3 s at the median.
It needs a rule that compares a node with the others, or all would refuse together in an overload.
