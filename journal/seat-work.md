# What a seat costs outside the hall

**The problem.** [At the peak](where-the-time-goes.md) the machines are short of cores. In the fourth run's profile, fetching and parsing pages took 7.2% of a validator's CPU, of which 5.6% was parsing.
Model calls with their replies took 3.0%, the judge 2.2%, the API 2.5% and the collector's workers 10.7%. Fetches had also risen from 39 a question to 49, and nobody knew why.

**The result is small.** We reckon that these changes together save about 1.5% of a validator's CPU with the lab's pages. None was run among 400 real validators.

## Why fetches rose

We counted every fetch in `sim` by its cause, with early reading on and off. Each is one run of `peak`.

| | fetches a question | seats | p99, s |
|---|---|---|---|
| 400 validators for 20 s, so with no story, at a step of 0.3 s | 48.7 | 14.5 | 15.6 |
| with no early reading | 43.6 | 14.4 | 15.9 |
| 60 validators for the whole run, at a step of 0.3 s | 40.8 | 13.3 | 15.5 |
| with no early reading | 36.4 | 13.2 | 15.7 |
| with none, and blocks timed as under rules 4 on crowded machines, at a step of 0.57 s | 34.2 | 12.8 | 22.7 |

**Early reading explains 5.1 of the 10,** and 4.8 of those are appeals. Their seats fetch three pages when they foresee the call, and the same three after it. A first hearing's early fetches serve the hearing: none of 709,000 was too old for it.
Foreseen tasks that doubt their own sites fetch 0.06 a question, and most of that is in place of the real task's.

**So we removed none.** The second fetch is the rule on fresh pages, and the first is what starts the model early. [That bought 1.1 s at a step of 1 s](drawing-appeals-ahead.md), and all early reading buys about 0.3 s at a step of 0.3 s.
A foreseen appeal could take any copy on the shelf, however old. Among 400 that would spare at most 0.3 fetches a question, and in the very cases where a page has just been corrected.

The third run also had 0.5 more seats a question than the first, which is 1.1 fetches. **About 4 are not explained by a measurement.** Short blocks are part of it: hearings of one block share a fetch, and a later block's cannot. Among 60 that cost 1.2 a question,
between steps of 0.57 s and 0.3 s, and the first run's step was 1.75 s. We suppose that the rest were seats of overloaded validators, which were released before they began. The first run fetched only 2.4 pages a seat, where a seat has three.

**Wrong guess.** 39 fetches over the 88% of questions that were not refused is 44, and 44 + 5 is 49. But the report already divides by the acknowledged.

## The same bytes are parsed once

A fetcher keeps its last parse of each request, in 8 MB, under all that parsing depends on: the bytes' SHA-256, their type, the request and the style sheets. The site is still asked every time.

| three runs by turns, on a very busy machine | parsing | the same bytes again |
|---|---|---|
| one of the lab's pages | 381, 383, 348 µs | 17, 18, 15 µs |
| a real news page, packed | 6.5, 6.4, 6.7 ms | 62, 56, 53 µs |

**With the lab's pages this only costs,** since each has the time of its visit and other comments. A miss costs about what a hit does, which is 4% of such a page and 0.2% of a validator's CPU.
It is kept for the real web, where it costs 1% of a page, and a tenth of all fetches are an appeal's second. We do not know how many real sites send the same bytes twice. Those that answer 304 do.

## The least that parsing could cost

The lab's mean page is not so small: 11.7 kB, with 280 tags. Cutting it into tokens takes 134,000 instructions. Checking its encoding and copying its text take about 45,000. With a tree and one walk over it, we put the floor at 300,000.
**It took 1,306,000, and now takes 1,082,000, so the floor is missed by far.** The rest is dozens of passes over its elements and lines, each for a rule of its own. No function has 5% by itself.

Instructions were counted with cachegrind, over 600 pages, with the collector off. Each row adds to the one above, and they touch different code.

| change | thousands of instructions saved |
|---|---|
| An automaton is one table of numbers, where each state had an array of pointers | 35 |
| One pass finds plain text and double spaces, and plain text is not searched for private characters | 26 |
| A tag's name is read once, and a tag that follows another needs no search | 53 |
| An element's marks are looked up once, and elements with no attributes are passed over sooner | 62 |
| Some loops copy no lines or parts, and a line is not lowered to see that it is no "Loading…" | 27 |
| The search for an empty mount begins with a look at the values of attributes | 21 |

| CPU in seconds, by turns | before | after |
|---|---|---|
| 10,000 of the lab's pages | 2.92, 2.63, 2.76 | 2.51, 2.17, 2.19 |
| four passes over 181 real pages | 2.65, 2.53, 2.48 | 2.50, 2.38, 2.56 |

So the lab's page is a sixth cheaper, and a real page hardly at all, since its time is in style sheets and scripts. The sums of all that is read are unchanged, for those 600 pages, for 330 real ones, and for 2,130 readings with damaged markup.

To come near the floor, a reader would have to skip the comments, which are most of these pages. [They can decide what the article is](cheaper-pages.md), so the text could change.

## Goroutines that are kept

Each fetch and each call had a new goroutine. Growing their stacks took about 0.5% of a validator's CPU, and starting them 0.1%. The desk now keeps them in an `errand.Crew`.
In a loop that parses the lab's pages under a padded frame, that saves 45,000 of 1,364,000 instructions. The clock was too noisy to show it.

## The collector

Its cost goes with the garbage, so a source of 1% of that costs about 0.1% of the CPU. These are shares of the third run's garbage, without the heap that is taken at the start.

| source | share | what we did |
|---|---|---|
| A block is copied four times on its way in: read from a link, expanded, joined by CometBFT, and decoded | up to 17% | Nothing. The last two are within CometBFT, and are about 10% |
| CometBFT encodes each vote and its time, to check it | about 4% | Nothing |
| The bodies of pages | 2.2% | Nothing: see below |
| Parsing them | 2.5% | 4% fewer bytes |
| A keeper's repair took a buffer of 72 kB for every few entries | 1.1% | The buffer is used again. Not measured afterward |
| The bodies of model calls | 0.6% | Nothing |

**A page's buffer is not used again.** The parser borrows its strings from that buffer. One string that outlived it would silently become another site's words, and the gain would be about 0.3%.

**The heap's goal stays.** Another 250 MB would save about a fifth of the collections, but the largest validator already took 2.3 GB of its 2.5.
Marking on idle threads was 3.0 of the 10.7 points. It is work that the other workers would otherwise do, so stopping it would only move it.

The API's 2.5% is flat. Its largest parts are encoding replies, 0.4%, and checking callers' signatures, 0.3%.
