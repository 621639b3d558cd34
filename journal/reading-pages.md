# Reading real pages

**The problem.** An independent review ran the reader on 181 real news pages (github.com/scrapinghub/article-extraction-benchmark). It
scored an F1 of 0.861 and lost 15 articles, mostly by returning other text with no error. It believed a class name at once, so a wrapper
called `sidebar-layout` took the article with it. It also dropped dates, banners and the times in live blogs.

**The options** were go-readability 2.1.3, go-trafilatura 1.12.2, or a new second step for our own tokenizer: outline every visible
line first, and weigh the names only when the whole page is known. The comparison's program is in the commit "scripts: the two
libraries that the reader was compared with". Each is scored with its headline in front, which a model needs and the benchmark counts
as a mistake. That costs ours 0.023 of precision.

We developed on every other news page, and then scored the rest:

| | F1 on 91 pages seen | F1 on the other 90 | lost there | dates, of 181 |
|---|---|---|---|---|
| go-readability | 0.944 | 0.936 | 0 | 135 |
| go-trafilatura, with its fallbacks | 0.954 | 0.942 | 1 | 181 |
| ours, at the first look | 0.956 | 0.927 | 1 | 178 |
| ours, after studying those 90 too | 0.964 | 0.947 | 0 | 178 |

**The first look was a disappointment:** ours led on the pages that it was made on, and trailed on the others. So we took a second
corpus, the 982 pages in go-trafilatura's own comparison, which are of many kinds and largely German. Each names a few phrases that must
be kept and a few that must not. We again studied half, and scored the other half once, at the end:

| on 491 unseen pages | precision | recall | lost with no error | dates right, wrong, of 376 |
|---|---|---|---|---|
| go-readability | 0.866 | 0.889 | 29 | 189, 25 |
| go-trafilatura, whose own test this is | 0.905 | 0.913 | 15 | 327, 48 |
| ours | 0.889 | 0.938 | 12, and 4 with an error | 305, 38 |

| time for a page, on one core of a busy machine | the lab's pages | news pages |
|---|---|---|
| the old reader | 0.04 ms | 2.1 ms |
| ours | 0.26 ms | 1.9 ms |
| go-readability | 2.1 ms | 5.3 ms |
| go-trafilatura | 21 ms | 18 ms |

**We kept our own.** At the peak a validator reads 200 pages a second and may spend a tenth of a core more, which is 0.5 ms a page.
Neither library fits. Both also returned the readers' comments of the lab's short pages, on 111 and 120 of 120, and those comments
state false figures. As a fallback a library would have nothing to do on the news pages, where ours now fails on none. Where ours goes
wrong without an error, nothing would call the fallback.

On all 181 news pages ours has precision 0.928, recall 0.984 and F1 0.955 (`TestNewsCorpus`). Since we ended by looking at all of them,
expect a little less on others. Most of what it adds to the benchmark's text is the headline and the summary under it, which we keep on purpose.

**Wrong guesses.**

- Finding the part with the most prose is right for articles, and wrong for a status board, whose few words matter most. So only a page
  that gives a date is narrowed to such a part. Any other is shown whole.
- Dropping short lines from an article's end gained a little precision, but would lose "Closed" under a heading "Status". Only a heading goes now.
- Letting the line that is most like the title be the headline let a reader's comment become the article, by repeating the title.
- An `<article>` with the headline need not hold the article. Some hold only the summary.

**Still weak.** A page that sends its headline and summary, and leaves the rest to a script or a subscription, is read as a short
article, and marked `cut` only if its markup owns to a paywall. Live entries in a class called `comment` are taken for readers' comments. Walls are known by their
vendors' marks and by phrases, mostly English, and were tried only on pages that we wrote.

## Bombs

A 2 kB gzipped page of XML attributes took 160 MB to read, and 32 at once took 5.3 GB. Size alone cannot bound that, so package `bound`
counts a document's parts before it is decoded, and stops a tokenizer inside a tag. The same 32 fetches now peak at 34 MB for the whole
process, and take 0.4 s. The slowest of the 15 bombs in `BenchmarkBombs` takes under a second at 4 MiB. A goroutine cannot be killed, so
the deadline only frees the caller, and it is those limits that end the work. With one pool, two hostile sites could have held every
worker with slow PDFs, so there are three lanes, by cost.

The selectors' libraries take no context, and a deadline would let validators differ. So we count steps: XPath through a navigator that
charges for each move, and JSONPath by walking the document ourselves, which also fixes the order of an object's members.
