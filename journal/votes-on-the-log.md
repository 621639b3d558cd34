# Commit and reveal on the log, or inside the committee

**Problem.** A committee takes three steps on the log (proposal, commitments, reveals), and an audit or appeal two. If
the seats did all that among themselves, and logged only the result, each would take one.

**The other side** is commit d841286 (`sim --rules aside`), removed by 44b9d0b. It was built in the simulator alone.
Proposals, commitments and reveals reach the other seats in 40 to 80 ms. More seats are called without the log too. A
reveal is awaited for 0.5 s. A verdict has no effect until its result is on the log, carrying the proposal, the dissents,
and 65 bytes for each vote: the log no longer shows who said what, so each vote needs a signature of its own.

This is its best case. The one hall stands in for every ballot's coordinator, so no coordinator is slow, dead or lying,
and all seats see the same exchange. Direct messages cost nothing. Deadlines still fall at blocks.

**Measured** in sim. Each cell is *on the log / inside*, the mean of seeds 1 to 3. Costs are for each question. Bytes leave
out seal shares and batch signatures. The code is that of 40b27aa, and for `withhold` that of 21c9d31, since the earlier
one refused 2% of that scenario's questions at 1 s with votes on the log. `cheaters` has `load: {unique: 0.3}`.

| scenario, validators, log delay | wait p50, s | wait p99, s | story p99, s | seats | model calls | log bytes | vote signatures |
|---|---|---|---|---|---|---|---|
| peak, 100, 1 s | 14.0 / 11.7 | 26.1 / 21.7 | 24.9 / 20.2 | 14.8 / 15.3 | 38.3 / 38.4 | 795 / 1,148 | 0 / 12.6 |
| peak, 100, 0.4 s | 10.0 / 9.5 | 19.4 / 18.4 | 18.5 / 17.1 | 15.3 / 15.5 | 38.3 / 38.2 | 799 / 1,141 | 0 / 12.5 |
| **peak, 400, 0.4 s** | 10.6 / 9.9 | 20.8 / 19.3 | 18.6 / 17.2 | 18.6 / 18.4 | 44.2 / 43.5 | 930 / 1,308 | 0 / 14.5 |
| withhold, 100, 1 s | 12.9 / 10.7 | 23.8 / 19.4 | | 19.8 / 19.0 | 56.4 / 55.1 | 952 / 1,297 | 0 / 14.9 |
| withhold, 100, 0.4 s | 9.1 / 8.5 | 17.1 / 15.7 | | 20.0 / 19.4 | 56.4 / 55.8 | 943 / 1,303 | 0 / 15.0 |
| cheaters, 100, 1 s | 12.1 / 10.2 | 23.3 / 16.6 | | 13.9 / 13.5 | 25.4 / 25.3 | 807 / 1,117 | 0 / 11.6 |

No run on either side had a wrong answer, a violation or a paid cheater. Records fall from about 30 a question to 4.

**Inside is faster in every row.** It gains 4 to 7 s of p99 when a step takes 1 s, and 1 to 1.5 s when it takes 0.4 s.
Four hundred real validators take 0.3 to 0.6 s. The gain is small there because most of a wait is the models and the
appeal window, and an audit's steps already hide inside the window.

**Choice: votes stay on the log.** At full size the other side buys 7% of the p99, in its best case, for this:

- **CPU.** A batch's one signature covers all its votes today. Inside, every node checks 14.5 signatures a question. At
  2,500 questions a second and 17 µs each, that works out to 0.6 core on every validator, whose budget is 1.
- **The log** is 40% larger. Aggregate signatures would shrink it, but need a pairing check for each ballot.
- **Silence leaves no trace.** Bars count signed votes among the first seats, so promises 4 and 6 would hold. But a
  coordinator can leave a vote out, and nobody can tell that from a seat that withheld it. Benching for silence would
  punish the wrong validators, and a lying coordinator could stall any ballot that is going against it.
- **Nothing proves that commitments closed before reveals.** A coordinator can show a lazy friend the others' votes.
- **A second protocol.** It needs links between all pairs, with limits of their own, a way to replace a coordinator, and a
  rule for two results of one ballot. Today all steering is one deterministic function of the log, which a test can replay.

It is worth another look for a network whose step is 1 s or more and which has CPU to spare. Long round trips would slow
direct messages too, and that was not measured.
