# Wrong answers under overload were the lab's mistakes

[The run at 400 real validators](short-of-processors.md) reported 210 wrong answers, all in the story and in `outage_cause`, and 16 results as final out of order.

## The wrong answers

`sim --scenario scenarios/peak.yaml --validators 100 --seed 3102 --vote-cost 60us` shows the same: 17 wrong of 28,752, all of them in the story and in `outage_cause`.
The three that we read had waited over 40 s for a hearing, and the story had been corrected meanwhile. Each gave the corrected category, and had run out of patience
before its text was agreed, so it had none.

The grader filled in the missing text once, from the truth at the time of asking. If the category had changed since, it took that category's first cause, which is the wrong one half of the time.
It now holds an answer against the truth of each moment in turn. The same run has the same `record_digest`, and no wrong answer. The real run's records were not kept, so its 210 could not be graded again.

**Wrong guess.** We expected seats that had read a page long before they voted.

## The order

Each of the 100 machines read its own questions [as of one moment](full-disk.md), but not the same moment as the others, and thousands of questions were still settling. The five that were printed are all behind one
position that had been read as open. `TestShardsReadAtDifferentMoments` gets the same report from a log that is in order.

An open record now carries a height that the log had passed before it was read. It counts against every later position that was final by that height, and against none that became final afterward, which
one moment's reading would not have seen either. A gap in the positions, and the payments behind an open record, are treated likewise. With one machine nothing changes.
