# Half the time for a real page

**The problem.** A real page took about 4 ms to read, which at the peak is a whole core. Among 400 real validators, even the lab's small pages took 6.2% of all CPU, and parsing the models' replies 3.0%.

**The rule was the same text out.** `BenchmarkNewsCorpus` reads 330 real pages, and `BenchmarkOneReading` reads 600 of the lab's, with their replies. Each prints a sum of all that it read, and neither sum has changed.

| | before | after |
|---|---|---|
| CPU for six passes over the real pages | 17.0 s | 8.4 s |
| allocations for a real page | 6,700 | 2,900 |
| one of the lab's pages with its reply | 0.69 ms | 0.45 ms |
| replies, as a share of CPU among 400 real validators | 3.0% | 2.1% |
| pages, likewise | 6.1% | 7.7%, with two fifths more fetches |

The first three are single runs on a very busy machine, which took twice its usual time. The last two are from different machines, and much else changed between them.
**So the lab's small page is at best a sixth cheaper on a real validator.** We reason that its caches are cold there, so that fewer instructions count for little.

The shares below are of the profile before any change. The changes were not timed one by one.

| where the time went | share | what we did |
|---|---|---|
| Matching every rule that lays anything out, to learn whether an empty box is a cell of a grid | 21% | That question now matches only the rules that make grids and cells |
| cascadia, testing ancestors that lack the wanted class | 12% | The name is checked first |
| Parsing selectors, twice each, and indexing the elements | 14% | Parsing stops at the first name that the page lacks. The index is one sorted array, which the next page uses again |
| Inline style sheets | 13% | A statement with no string, escape, address or comment is copied without the lexer. A test holds the two alike |
| Judging class names by six lists of words | 6% | One pass, and one list |
| Regular expressions in a reply's numbers and dates | half of a reply | `web/dfa` now rules out a text before package regexp searches it |

A small page is now parsed on the goroutine that fetched it. It cannot take ten seconds, so it needs no second goroutine to be abandoned on.
On real validators that gained nothing: it saved 0.2% of CPU, and the deeper stack now has to grow, which costs 0.5%. A larger `errand.GrowStack` for fetches might get that back. The desk [now keeps its goroutines](seat-work.md#goroutines-that-are-kept) instead.

**Wrong guess.** We expected the tokenizer to dominate, since most of a real page is scripts and markup. It was 6%. Style sheets were half, and a few pages with large inline sheets made most of that.

**What is left** is flat. On the lab's page no function has much over 3% of its own. Building the tree is an eighth, and sifting it a fifth. Skipping readers' comments would save most, but they decide whether an article has been lost among them, so the text could change.

The matcher counts steps, and guesses once 20 million are spent. A name that fails its first check now costs fewer steps than it did, so a hostile page may get further before that.
