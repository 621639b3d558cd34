# What a missing vote may do to an appeal

**Decision:** a deadline only chooses when an appeal stops waiting. A split then lets the outcome stand only if so many seats agreed
that the others could not have felled it. Otherwise the appeal lapses, and the question is decided afresh, with new readings.

## The problem

Silence helps neither side of a committee or an audit. An appeal is different: if it splits, the outcome stands, so a missing dissent is as good as a
yes. The hall therefore tried to tell a seat that chose silence, which need not be waited for, from one that had crashed. [Five outside checks in a
row](independent-check.md) each found a new way to be taken for the first while being the second: a restart, catching up, a quiet log, a pause, and a
pause with a slow reading. Each mend was one more special case, and two of them caused faults of their own.

We should have seen it after the second. A slow validator and a silent one leave the same log, so no rule about time can tell them apart.

## The options

`TestNoDelayLosesAnAppeal` appeals a wrong denial among 4, 7, 10 and 16 validators, on quiet and busy logs. Just enough seats read it rightly, and one of
those is paused for up to 45 s and then takes up to 12 s over its work. That makes 640 cases. A reading is remembered unless the hall asks for a new one.

| rule | the wrong denial became final | notes |
|---|---|---|
| the special cases (95e0799) | **227** | 107 appeals split. 120 lapsed, and the next round passed the denial again, from the readings that had passed it before |
| a split needs enough agreeing votes | 0 | one claim with only a third misreading ended undetermined |
| the same, and waiting does not use up a question's tries | 0 | all such claims were paid. Chosen |

The lapse had looked safe, since it voids the outcome, but only a *won* appeal made validators read afresh. The 120 overstate that: real validators
had forgotten their readings after 30 s anyway. It matters now that an appeal can lapse early, where leaving it out lost 6 real claims of 6.
The second row is from an earlier form of the test, which had no wrong seat among 4 validators.
The one undetermined claim had spent 30 s on the lapse, so its next split came after the 40 s in which another leader may try.

Two more were weighed, and not built.

- **Hear a lapsed appeal again, with the outcome standing,** as we had planned. The second hearing needs the same missing votes, so this only waits
  longer. A new round needs them no more, reads afresh, and was already there.
- **Always wait 30 s for a missing vote that could win.** That needs no guess about silence at all. But withholders would hold a busy contract for 30 s at
  each appeal of an ambiguous question, and [such waits](stalled-reveals.md#a-withholder-that-is-paused) once took `withhold` from 26 s to 83. So the guess stays, and now
  a wrong guess costs a round.

The same rule mends the opposite fault. An appeal that nobody could still win used to wait for those who might uphold it, and lapse if they stayed down.
Now it splits at once, and the outcome stands.

## What it costs

Withholding makes an appeal lapse only where dissent would have won it.
Its appellant gets the allowance back. An ambiguous outcome that is appealed now sometimes takes another round, where it used to stand.

The p99 wait in seconds, in `sim` with seed 5601, before and after. The last three rows have 1,200 questions a second at 400 validators, a skew of 1.2, a fifth
of all outcomes appealed, and 30% liars. No run had a violation or paid a cheater, and no share of wrong answers changed.

| scenario | 16 validators | 100 validators |
|---|---|---|
| `appeals` | 23.6, 23.6 | 24.3, 24.3 |
| `worst` | 20.3, 20.3 | 24.8, 24.8 |
| liars withhold | 26.1, **27.6** | 38.0, 37.1 |
| liars are silent | 26.2, **28.7** | 29.5, 29.9 |
| liars contradict | 41.2, 41.2 | 47.2, **49.3** |

The checker of `sim` and `bench` now holds every final answer to the rule, so the random scenarios test it too.

## What we got wrong

[An independent review](independent-check.md#after-the-rule-for-missing-votes) tried the rule on real validators, and corrected us twice.

- We wrote that a missing vote never loses an appeal. It never decides a *split*. It can still change which rung decides, and so whose luck counts. We left
  that: every rung's bar holds whoever is missing, and the other cure is to wait for every seat.
- We wrote that withholding gains liars nothing. But a lapse counted as an outage, and three of those end a question. It no longer counts.

It also found a cost. Each new round reads afresh, which gives errors another chance. In 16,000 runs of the hall with a third lying, 150 wrong answers became final
where 140 had. The ten more were all among 4 validators that misread one time in five, and five of them paid.

We were wrong once more, about the 40 s in which a split question gets further leaders. Leaving out only the waits that lapsed
[failed the next outside check](independent-check.md#after-the-mend-for-closing-the-log), so the limit now has two exceptions, and
[still a gap](independent-check.md#after-the-mend-for-waits). Timing it from the first split would be one rule in their place, and so would a plain count of tries.
Neither was built or measured. Both could let ambiguous questions hold their contracts longer.
