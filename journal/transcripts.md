# The log has 16 bytes for the pages behind a payout

**The need.** A claimant or a reinsurer disputes a payout weeks later, when the page has changed. The export had the quotes. It had neither
the page, nor the prompt, nor the name of the model. [docs/EXPORTS.md](../docs/EXPORTS.md) says what it has now.

## Choices

- **The texts are not on the log, nor in the vote record.** Two stub articles and their prompts are 3.6 kB, and a whole question takes 0.6 kB of the log. So an
  explanation has a digest, and the texts are files that it names. Nothing in the rules reads one, so a missing text cannot stop a claim or change an answer.
- **A seat decides when it votes,** since only then does it have the pages. It keeps them if its vote pays, if it is on an appeal, or if others
  with other terms may have joined the hearing. It saves them only if it is then asked to explain.
- **Keepers fetch; the seat does not push.** A liar could fill its keepers' disks by pushing. A keeper fetches only what the log says that a paid or
  appealed claim cites. It calls once in five seconds for all that it wants of a seat.
- **Only the seat syncs its copy.** The other three are written within seconds, on other machines, and a torn one fails its digest.
- **A transcript has no time and no random key in it,** so seats and claims that saw the same pages share one file.
- **A model is named in a validator's greeting, and not in each vote.** The books keep each validator's last two changes, and one digest of that table goes into
  the digest of every result's grounds. So a result costs one more block of SHA-256, and no byte. Each change is also a row on the shelf, from which an export finds the table of any height.
- **A greeting that may be a replay makes the model unknown.** Believing it could name a wrong model, and so could ignoring it.

## What it costs

At the peak, each of 400 validators has a share of 6 questions a second. So 8 real validators ran `peak` at 50 a second, with its story, which gives each as much of this work.

- **Processor:** all functions that have to do with transcripts took about 0.05 s of one validator's 40 s profile, or 0.13% of a core. That is only five samples.
  `BenchmarkACopy` takes 0.15 ms to write one of 10 kB, and a validator wrote about 7 a second. It has not been profiled among 400, where each also looks through fifty times as many notices.
- **Disk:** 3,406 questions left 844 transcripts, in four copies each. That is 25 kB a second for a validator at the peak. Real articles are perhaps three times as long.
- **Coverage:** in a second run, the seat whose passages are shown had given a digest in all 343 hearings that paid, and in all 162 on appeals. A question had 0.26 digests, so 4 bytes of the log's 600.

## Not done

- A keeper that loses its disk after a claim has ended does not fetch its copies again, and one that leaves does not hand them on. An archive covers both, once a text is there.
- The desk does not show transcripts. They are in the file that it downloads.
- Nothing checks that a passage is in its page. A seat that lies about the one can lie about the other.
