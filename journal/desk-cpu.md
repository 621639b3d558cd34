# What fetching and asking cost a validator

**The problem.** A validator has one core. We believed that its own fetches and model calls took 0.35 to 0.4 of it, and
the world another 0.08, and set out to halve both. **We did not.** The first figure was wrong as well: it was the whole
process. In a profile, the desk and all below it are about 0.10 core, or 0.37 ms for a fetch and a call, besides their
share of the scheduler and the collector. The rest is ordering, signatures and seals.

**Measured** with `bench --scenario scenarios/peak.yaml --validators 12 --duration 30s --profile ...`, on b3cb8b1 with and
without these changes. Each figure is from one run, over 15 s of steady load, on a machine that was busy with other work.
Profile samples are 10 ms, so the small rows are rough.

| cores a validator | 8 threads, before | after | 2 threads, before | after |
|---|---|---|---|---|
| the whole process | 0.386 | 0.330 | 0.316 | 0.304 |
| desk, judge, web, model and their HTTP, in the profile | 0.105 | 0.074 | 0.089 | 0.063 |
| extraction, among those | 0.021 | 0.011 | 0.021 | 0.009 |
| the world | 0.098 | 0.065 | 0.083 | 0.063 |

The median wait went from 7.62 and 7.63 s to 7.75 and 7.68 s. No run had a violation.

**What changed.** These were measured together, not one by one.

- Extraction reuses its buffers, reads tag names without a copy, and stops where a page's `<main>` ends, if that held an
  article. An `<article>` after that point is no longer read. Two of the world's three layouts have a main part.
- The SDK is handed a plain struct, since its own request type copies a page at each level of nesting. Its headers that
  describe the operator's machine are left out.
- `net/http` writes a head and a body apart, and each write wakes the other end. Package `gather` holds writes for a
  millisecond, in the model client and in the world. The world's reported lateness does not include that millisecond.
- The desk pauses 10 ms after each turn, so that calls start in bursts. A model slot stands idle for about 5 ms a call more.
- The world runs on two threads, and collects garbage as a node does.

**What failed.** Reading requests with gjson in the world (0.063 core against 0.065) was not worth a dependency; the last
column was measured with it. Rounding the world's delays to a grid would bunch its replies, and so flatter the validators.

**What is left** is flat: the tokenizer, `net/http`, the kernel and the scheduler. A tenth of the world's time is the
HTTP/2 server looking through every open stream for a frame to write. Fewer threads saved a validator more than all of the
above. The next gain is to do less: a question took 22 fetches and 22 readings for 8.7 seats, 2.5 of each to a seat,
where a quorum is 2.
