# Benching, against only calling spare seats

**Problem.** A validator that never reveals, or always dissents, makes every ballot that draws it climb. Benching draws
it last, but raises every bar, since the benched are assumed honest: past about 8% benched, five seats cannot pass at all.

**Both were built.** Sim, 400 validators, 1 s to the log, one seed each. Waits are of the questions that were taken.

| scenario | rule | wait p50 / p99, s | seats | refused | wrong share | violations |
|---|---|---|---|---|---|---|
| withhold | bench | 15.9 / 30.6 | 30.4 | 10.5% | 0 | 0 |
| | spare seats only | 20.9 / 58.2 | 40.2 | 5.3% | 0 | 0 |
| third | bench | 14.2 / 26.7 | 27.2 | 0 | 0.00055 | 0 |
| | spare seats only | 25.4 / 56.3 | 56.7 | 9.4% | 0.011 | 9 |
| peak | bench | 14.9 / 27.6 | 18.4 | 0.002% | 0 | 0 |
| | spare seats only | 15.0 / 27.2 | 18.4 | 0.003% | 0 | 0 |
| cheaters | bench | 12.4 / 25.0 | 18.0 | 0 | 0 | 0 |
| | spare seats only | 12.3 / 25.2 | 18.0 | 0 | 0 | 0 |

(The refusals in `withhold` were another fault, fixed next: see `stalled-reveals.md`. It then gave 14.8 / 26.7 s, with none.)

**Choice: bench.** It costs nothing when nobody lies, and halves the seats when many do. It does nothing against cheats
who lie on one claim in ten, and it is not what stops them: the audit is (`swarm.md`). The loser is `--rules no-bench` in
the parent of `a2f850c`.

**What failed on the way.**

- *Three bad reviews of 5 s* was meant to outlast a pause. It took over 20 s to bench 80 withholders, and by then the
  models were swamped: 56 seats a question, 28% refused. Now a pause is recognised by the validator's batches stopping,
  so a dozen misses while it *is* being heard bench it at the next 2 s review. That alone gave 31 seats, none refused.
- *Counting each lost vote alike* benched an honest model family (9 of the 10 benched in the first `peak`), because a
  close question calls everyone. Marks are now weighed by the ballot's size (`attacking-the-hall.md`).
- *Benching slow machines* helped to sink the second full-size run (`bottlenecks.md`). A validator that lags now counts
  as absent, which moves no bar.
- *Leaders* needed a record of their own. A contrarian who proposes a number just outside the tolerance is endorsed by
  two model families of four, so that was the liars' best move. Those whose rounds mostly fail are now passed over.
