# E8: one application filled a validator's memory with headlines

**Found by** an independent review of evidence.

**How it showed.** Three hearings that were over still held 186 MB, and 512 could have held 32 GB.

**Cause.** A page's text was cut at 32 kB, but not its headline. The judge bounded the hearings and the calls that it keeps by their number alone.

**Fix.** A headline is cut at 1 kB. The hearings that are kept for their wordings hold at most 128 MiB. Calls that still hold a page are kept apart from the replies, and there are at most 4,096.

**Tests.** `TestHeadlinesAreKeptWithoutBound`. It failed once on a busy machine, under the race detector, most likely for pages that still waited for a worker: those of one hearing took about 100 MB. It now waits for them, and still fails if the headline is kept. The two other bounds have no test of their own.

**Cost, and what is left.** A seat whose readings were let go fetches its pages again before it weighs wordings.
