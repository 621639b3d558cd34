# Thirty rules, tried by a newcomer

An independent review tried to write 30 real rules of prediction markets as templates, knowing only the README, the documents, the examples
and the program's help. The target was 20. The rules were drawn from 2,000 with Python's `random.Random(2027).sample(markets, 30)`, and are
numbered here in the order drawn.

A rule counted only if its template passed `lint` and lost nothing material: not a date, a source or a tie-break. Five of the texts had been cut
at 1,000 characters, and were judged on what was left.

## At first try: 7 of 30

| rules | what they say | written as | counted |
|---|---|---|---|
| 3 | a coin dips to a price during a month, on one exchange | the recipe for a price at any moment, turned over | 1 |
| 11 | a coin's price at noon is within a bracket | the recipe for a price at one moment | 1 |
| 10, 12, 17 | a golf cut, a golf title and an election, by the organiser's first result | one authority, with a deadline | 3 |
| 14, 24 | a first estimate of growth, and a certified turnout, within a bracket | one figure on one authority's page | 2 |
| 1, 5, 6, 7, 9, 16, 19, 20, 21, 25, 26 | a launch, a bankruptcy, a rate cut, two appointments, and song and tennis titles: the official source first, but the press will do | the official page as one site among the feeds | 0 of 11 |
| 8, 13, 15, 18, 22, 23, 27, 28, 29 | elections: the press, and if that is unclear the official count alone | the same | 0 of 9 |
| 2 | a phrase is spoken in a broadcast | nothing: it is not text | 0 |
| 4 | a firm tops a leaderboard at any moment of a year | nothing: it needs a tab and a tick box set, and the page's past | 0 |
| 30 | a video's views at a past minute, even if it is removed | nothing: it needs the page's past | 0 |

**One gap stopped 20 of the 23.** The recipes said to give the official site one voice like any other. That passes `lint`, and a lenient count
would be 27. But `contract try`, on pages written for the purpose, showed that it is another rule:

| the official site says that she won, and | the rule says | the template said |
|---|---|---|
| three papers are divided, two against | Yes | the sources conflict |
| two papers say that she lost | Yes | **No** |

By the documents, an official result that no paper repeats would also have counted as silence, and after the deadline as No.

## What changed: 27 of 30

A template may now name a [`primary`](../docs/CONTRACTS.md#an-official-site-and-the-press) site. Its report is the answer, and the others count only
while it is silent. All 20 rules then bind to one template, and both cases above give Yes, as does the one where the papers are silent.

- **One rule serves both families.** We first meant to add a casting vote too, for "if that is unclear". But where the press and the official count
  differ, that is unclear by any reading, so the two come to the same. The `quorum` says how wide a consensus must be while the official site is silent.
- **A primary site that is down is waited for.** To fall back on the press would let whoever can take one site offline choose the source, and would
  split the validators that reach it from those that do not. The price is that a site which turns programs away cannot be primary.
- **It is read first, and twice,** as an authority is. Where it reports, a seat makes 2.0 model calls. Where it is silent, the other sites are read one call later.

The second count is on the sample that prompted the change, so it flatters. No real site or model was tried: the counts say what the language can
express, and not whether each official site can be read. For "the first result", a question asked after a revision has only the prompt to go by.

## What else tripped the reviewer

| what | now |
|---|---|
| The recipe for a contest never asked when the result came. A winner declared after the closing day was paid, if the question was asked later still | The recipe asks, and compares it in the award |
| `opens: 2026-06-01` in a file of cases was refused with "give a value of type date, such as 2027-01-31", since YAML had made it a time | Dates stay as they are written |
| Nothing said how to name the saved page for an address with a query | The reference says |
| `lint` warns that "sites" round an exact number differently, even where there is one site | Left, since models round too |
