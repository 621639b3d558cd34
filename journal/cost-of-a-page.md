# What a page costs a validator

**The problem.** At the peak a validator reads 280 pages a second. A page cost 1.36 ms at 10c770f6, which is a third of the validator's budget, and about 2 ms with the new reader. The aim was half of 10c770f6's cost, and 500 allocations.

**The result is 0.52 to 0.64, so the aim is missed.** These are three pairs of `bench --scenario scenarios/peak.yaml --validators 4 --rate 72`, each pair side by side with two threads a validator, on a machine with twice as much work as cores.
A figure is the profile's time in the judge, the desk, `web`, `model` and their HTTP over 18 s, divided by about 4,000 fetches. Two runs of one build differed by up to a fifth.

| µs a page | 10c770f6 | now |
|---|---|---|
| extraction | 412, 488, 559 | 178, 162, 270 |
| the fetch | 154, 197, 220 | 112, 191, 215 |
| the model call | 112, 284, 291 | 73, 102, 136 |
| the reply | 36, 93, 132 | 13, 19, 105 |
| the judge, which now also picks lines of the rest | 44, 91, 97 | 106, 147, 119 |
| saving passages | 20, 82, 75 | 5, 12, 11 |
| **all** | **800, 1,253, 1,395** | **512, 660, 877** |
| allocations, sampled coarsely | 757, 734, 856 | 542, 555, 536 |
| median wait, s | 14.9, 11.9, 14.0 | 15.0, 12.0, 13.4 |

One pair that sampled every 8 kB, a little earlier, gave 653 and 443 allocations. The last column includes huge pages, and a pair without them gave 0.62.
With [the steady heap](#the-heap), one more pair gave 1,303 and 682 µs, which is 0.52, with 814 and 494 allocations, and 432 and 372 MB.
The floor is 150 µs: tokenising, and two round trips on a processor that is kept busy. We are three to six times above it.

## Extraction

Each row adds to the one above. They are three runs by turns, in a tight loop, and include picking the lines of the rest. The real pages are 330 from news sites, each unpacked and read once.

| | the lab's page, µs | allocations | a real page, ms | allocations |
|---|---|---|---|---|
| before | 304, 449, 542 | 611 | 5.6, 7.6, 6.6 | 12,355 |
| patterns as automata (`web/dfa`) | 254, 277, 253 | 621 | 5.2, 7.7, 6.5 | 12,766 |
| a tokenizer that copies nothing | 196, 248, 197 | 434 | 5.5, 5.5, 5.1 | 5,321 |
| sheets, classes and selectors parsed once; no index for a few selectors; text copied in runs; gzip's buffers reused | 157, 190, 176 | 196 | 3.8, 5.2, 6.2 | 3,615 |
| no copy of the page; selectors checked once | 151, 129, 200 | 172 | 4.3, 4.8, 3.8 | 3,563 |

Every row gives the same output in 4,308 readings: real pages, feeds, the lab's pages and the tests', each with several selectors, as a list, undated and with damaged markup.
One bound differs. A tag is cut at 50,000 attributes, where any token was cut at about 100,000 spaces and quotes.

We considered rewriting each pattern by hand, or searching first for its literal words. An automaton keeps the patterns as they are written, and one test against package `regexp` covers them all.
The tokenizer is tested against the library's in the same way. That showed two oddities, which we kept so that no reading changes: the library leaves a script's `<!--` at a bare `<`, and `<div >` counts as having an attribute.

## Around it

| change, by itself, side by side | µs a page |
|---|---|
| stacks grown once, fewer parses of the address, and 80 ms between syncs of passages | 1,321 to 1,148 |
| errands that end go on together every 40 ms (`errand.Beat`) | 1,178 to 987, and 1,324 to 1,033 |
| the same at 80 ms, which we dropped | 594 to 565, and 494 to 553 |
| a request's fixed part encoded once | the call: 128 to 92 |
| an answer parsed once, and clock times sought only near the right digits | the reply: 100 to 64 |

Decoding the reply's envelope in one walk was not timed by itself. The beat adds 20 ms on average to a fetch and to a call, and only while two dozen are under way.

A sync just before each batch would be one a block, but would put the disk on the path of the seal's share. A gap costs only itself. We did not move passages to one open file either, since they are found and pruned by their hearing.
A file now holds 8,192 hearings, because at the peak 1,024 pass in under a second and each save synced several files. Four validators cannot show that gain, so it is not measured.

## The heap

A replica of the full peak, before the hall's rewrite, held 680 to 1,020 MB. The collector took 4% of two threads with a growth of 100%, 1 to 2% with 200%, and 1% with 400%. Under limits of 1,600, 2,000 and 2,200 MiB it took 4, 3 and 3%.
So at the peak the limit decides, and the growth matters only to small networks. We took 200%. In one run of four validators the largest took 356 MB, against about 510.

We lowered the limit to 2,000 MiB, guessing that 300 MB lie outside the heap, and then put it back. A real validator among 400, at its limit, had 125 MB outside and 2.3 GB in all, and spent a fifth of its CPU collecting, with 1.1 GB live.
Less room would have fed that collapse. The cure is less that is live, of which the desk holds 4%.

In that run the heap also grew by over a gigabyte just as the load came, and clearing and copying memory took about a tenth of the CPU. In a virtual machine the first touch of a page is slow.
So the goal is now steady: 1,750 MiB among 400, which is about what the limit left, and in proportion among fewer. The kernel supplies that much in the background as the node starts. No limit is set, since near one the runtime gives pages back.

| a loop that allocates 6 GB and keeps 0.6, three runs side by side | grown on demand, by 400% | taken at the start |
|---|---|---|
| system time under load, s | 2.65, 2.74, 0.16 | 0.24, 0.24, 0.22 |
| system time at the start, s | 0.02, 0.01, 0.03 | 0.10, 1.95, 0.08; and up to 6 in other runs |
| collections | 14, 13, 14 | 7, 7, 7 |

The cheap runs seem to be those that got pages which the machine had used before. The price is that an idle validator among 400 holds 1.8 GB. Past about 1.2 GB live it still exceeds 2.5 GB.

We did not lower the priority of parsing or the like. A thread that waits for a core while it holds one of Go's processors, or a lock, delays the very work that it should yield to.

## Wrong guesses, and what is left

- We took extraction's time in a loop for its cost. In a validator the same code takes about twice as long, and its profile is flat. Bursts won more there than any one function could.
- We had concluded [before](desk-cpu.md) that fetches and calls were not worth tuning. Growing goroutines' stacks alone was a twentieth of a page.
- We suspected that setting the memory limit ten times a second stopped the world. Three traces showed no such stop.
- A fetch over HTTP/1.1 still takes three goroutines and two system calls, and has hardly changed.
- A real page costs 25 times the lab's. At 280 a second that is over a core, so **no run with the lab's pages shows what a validator needs on the real web.** Unpacking, style sheets, class names and the tree take about an eighth each.
