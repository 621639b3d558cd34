# The simulated world and its traffic

`scenarios/README.md` is the specification. This page records how `lab/scenario`, `lab/world` and `lab/traffic` meet
it, and every place where it had to be interpreted.

## Shares without labels in the names

The truth of an incident is a hash of the seed and its names, so the world needs no list of questions and its copies
agree. The traffic must still hit exact shares. It draws the class first, then:

- for an incident of its own, tries random names until the truth of one fits the policy's terms;
- for a shared page, picks among the policies whose terms were drawn to put that page in the class.

Kinds and classes are dealt to policies by quota, weighted by traffic, because the busiest policy alone has 5% of it.

| measured by `go test -v -run Shares ./internal/lab/traffic` | payable | borderline | fraud | ambiguous |
|---|---|---|---|---|
| asked | 0.1 | 0.01 | 0.01 | 0.005 |
| about 40,000 questions: unique, shared or skewed alike | 0.1003 | 0.0107 | 0.0104 | 0.0047 |

A wrong guess: that the same quota would do for stories. A policy is borderline for only part of a story, and one with
60 corrections came out at 0.0057 for 0.01. The borderline share is now topped up whenever it falls behind,
which gives 0.0070 there (21 of 3,000 claims), and 0.0101 in the default story.

On one busy 32-core machine (`go test -bench .`): parsing a URL and fetching it 361 ns, a model's reading 164 ns, neither
allocating; planning `peak` and drawing all of its questions 0.87 s.

## Interpretations

**Scenario**
- An event's or a step's missing keys take the values of the README's example for it.
- `--rate` is the final rate, even beside `--validators`. It scales steps and story claims, and no policies.
- Each kind of liar rounds down by itself. Liars, families and operators (a quarter as many as validators, at least 8) are independent.
- The paused are relieved one at a time, evenly spaced, until the drain ends. A share of 0 has no victim.
- A `revise_every` or `correct_every` of 0 means never, except that a story's pages then follow its truth at once.

**Questions**
- Only ports and flights have a tolerance, so they carry the whole borderline share. With neither kind, there is none.
- Ambiguous questions are never payable, borderline or fraudulent. They crowd out denied ones first, and then all in proportion.
- A fraudulent claim is over two tolerances from paying, at every moment. Honest claims fail as clearly, so nodes cannot tell them apart.
- If no policy's shared page is in some class (there are very few policies), that class gets incidents of its own.
- Each kind in use has at least one place, and ambiguous shared pages have their own, so a tiny `places` can be exceeded.
- Shared pages never report an open port or the lowest or highest evacuation level: thresholds must fit on both sides.
- A resend follows within 2 s. Half of the reads fall within 10 s of the acknowledgement, and half within 2 s of the end.

**Stories**
- A story has policies and places of its own, on top of `policies`. Claims that would arrive after `duration` are not sent.
- Its incidents can be misleading, injected or hard, but never ambiguous: they have a truth to correct.
- Corrections come at `at` plus each multiple of `correct_every`, `settles_after` included, at all its places at once.
  Each moves the truth beyond the tolerance. In the default story about 23% of the claims are contested.
- Before `at`, its pages already carry the first version. Shares hold over the whole story, as closely as its number of policies allows.

**Catastrophes** are interpreted in [the guide](../docs/BENCHMARKS.md#catastrophes), for the reasons in [the lab at a million policies](cost-of-the-lab.md).

**Web and models**
- A reader's lag behind a site is constant. Half of the failed fetches hang for a minute, in an outage too.
- `wrong`, `gullible` and `malformed` are drawn for each call. Obeying an injection overrides all else, and an opinion on
  an ambiguous incident overrides `wrong`.
- "Evenly" and "half" are exact. Those fooled by a hard incident all make the common mistake. Their comparisons are
  no worse than usual, since two texts do not name an incident.
- Families lean by up to 3/8 of a tolerance, so any two right readings agree unless a threshold lies between them.

**Grading and liars**
- The grader restates the examples' awards and tolerances, and imports nothing from `contract`. A test holds the two together.
- A borderline award may fall on either side only if it is the award of the answer given.
- Any bias opens a gap: an answer just outside the truth's tolerance is inside that of every family that leans its way,
  two of the default four. It is graded wrong, though it seldom changes the award. The oracle offers it to liars as
  `NearMiss`, beside `Wrong`, the mistake that honest readers are likeliest to make themselves.
