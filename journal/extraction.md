# From a URL to a model's answer, 300 times a second

**The problem.** A busy validator fetches and reads some 300 pages a second, on well under a core. Adverts, comments and
timestamps differ on every fetch, but the judge treats equal text as the same page, and a comment must never reach the model.

**Extraction.** The design had measured go-readability at 3.6 ms a page, so we did not try it again. `web.Extract` makes one
pass over the tokenizer and builds no tree: text inherits a setting (unseen, clutter, article, link, row) from the open
elements, and each line is kept or dropped when it ends. It takes 0.16 ms on 11 kB of dense markup
(`go test ./internal/web -bench .`). The rules are general: landmarks, whole words in class names, link density, inline
styles, lines that hold only a timestamp. The world's sites use three markups, and fill their comments and hidden text with
false reports that a stub model would believe, so a leak fails a test.

It cannot see text hidden by a linked stylesheet, runs no scripts, knows English timestamps only, and keeps comments that nothing
marks as such. It has not been scored on a corpus of real sites. The quorum of sources is the defence, not the extractor.

An offset was first taken for off-screen by its number of characters, so a grid's `margin-left: -0.75rem` hid a whole row of
an article. It is now read as a number (`testdata/nudged.html`).

Later savings are in [desk-cpu.md](desk-cpu.md).

**Prompts.** Texts from outside go in tags that end in a key drawn for each call. Escaping would also stop a break-out, but a
model would then quote words that are not on the page, and we keep only quotes that are. A reply with two different answers
is malformed, since one may be an echo of the page.

**Calls.** We guessed that the SDK's response type would dominate. Decoding into a small struct of our own saves 41 of 253
allocations; the time saved was within the noise (67 to 145 µs against 99 to 148 µs, both ends, on a shared machine).

**What failed.** We watched CPU, and ran out of sockets. The load: 40 processes, each making 300 fetches and 300 calls a
second for 10 s against one world with default latencies, on a 32-core machine that was busy with other work.

| calls over | fetches served, of 120,000 | client CPU for a fetch and a call | world's CPU a request | world's lateness, p99 |
|---|---|---|---|---|
| HTTP/1.1 | 60,614 | 10.2 ms | 0.22 ms | 441 ms |
| HTTP/2 | 119,675 | 1.3 ms | 0.26 ms | 312 ms |
| HTTP/2, 8 processes | 24,000 of 24,000 | 1.1 ms | 0.35 ms | 2.4 ms |

A call lasts a second, so over HTTP/1.1 the world needed a socket for each of some 15,000 calls, besides the fetches', and
hit its limit of 20,000. Real providers speak HTTP/2, and now the world does too. Its handlers cost 8 µs a page and 28 µs a
call; most of the rest is `net/http`, the scheduler and the kernel. The second row was still late, and a fifth of its calls got
429, on a machine with a load average in the hundreds. Read the lateness in `/stats` before believing a benchmark.
