# When to accept: at the bar, not at a majority

**Problem.** A committee of five needs all five to pass at risk 0.02, and about one in four has to climb. Accepting at 3
of 5 and reaching the bar inside the appeal window would hide that climb.

**Both were built.** Sim, 400 validators, 1 s to the log, one seed each.

| scenario | rule | wait p50 / p99, s | accepted p99, s | seats | refused | wrong share |
|---|---|---|---|---|---|---|
| peak | at the bar | 14.9 / 27.6 | 15.5 | 18.4 | 0.002% | 0 |
| | at 3 of 5 | 14.8 / 30.8 | 13.9 | 20.2 | 0.007% | 0 |
| cheaters | at the bar | 12.4 / 25.0 | 18.3 | 18.0 | 0 | 0 |
| | at 3 of 5 | 12.2 / 25.5 | 14.9 | 22.4 | 0 | 0 |
| third | at the bar | 14.2 / 26.7 | 16.0 | 27.2 | 0 | 0.00055 |
| | at 3 of 5 | 14.1 / 29.4, of those taken | 15.4 | 29.0 | 1.6% | 0.00079 |

**Choice: at the bar.** Early acceptance gains 0.2 s at the median and loses up to 3 s at p99. A contested question that
takes a position holds up its whole contract and starts an audit too, where before acceptance it delays only itself.

**Wrong guess.** The design's rough model had the median 1.1 s better. All five reveals arrive within a block or two of
each other, so the third is hardly sooner than the fifth.

The loser is `--rules accept-early` in the parent of `a2f850c`, which removes it.
