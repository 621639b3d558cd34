# Own text and the rest

## The problem

Every validator runs one reader, so its guesses made answers. It dropped what a style seemed to hide, never showed a sidebar, and dated pages by bylines.
Two attempts to weigh styles as a browser does had each [bred wrong payments](bugs/E56-a-row-with-no-size.md). The fixes for [E14](bugs/E14-reader.md) had also been tuned on one corpus.
On 149 newer pages, from the tests of flairNLP/fundus, they lost 22 articles, 21 of them with no error.

## The decision

A line is own text, in the rest, or dropped. The rest may only object, so a needless doubt costs a wait and never a payment. That lets the rules for styles be crude.

| choice | options | why |
|---|---|---|
| the tree | `html.Parse`; **our own, over the bounded tokenizer** | `html.Parse` alone took half of the old reader's whole time, and it reopens unclosed elements, so tokens do not bound its nodes |
| matching | cascadia whole; **cascadia for each element, and our walk between them** | its walk cannot be stopped. Ours counts steps, and past 20 million takes the rest to match |
| CSS | tdewolff's parser; **its lexer** | the parser read `.a{@media screen{…}}.z{…}` as one rule for `.a .z` |
| sheets | keep the tree while they load; **find them first, and parse when they have come** | a tree is many times its compressed page, and nothing would bound those that wait. Finding them takes 7% of a page's time |
| a sheet's age | cache it for a time; **revalidate it with each page** | copies of different ages would split honest seats. Its parsed rules are kept by its hash |

## Getting the articles back

The newer pages were halved by publisher, and only one half was looked at. Each row adds to the one above. An article is lost if its recall is under 0.1.

| | F1 of the 82 looked at | lost | F1 of the 67 held back | lost |
|---|---|---|---|---|
| before | 0.826 | 14 | 0.870 | 8 |
| styles mark | 0.813 | 15 | | |
| a sentence in a box named for a picture is a caption | 0.848 | 12 | | |
| a paragraph in its own style that is the stated description is a summary | 0.878 | 8 | | |
| after that, one beside a picture is passed over | 0.888 | 7 | | |
| a stated `articleBody`, a wrapper around only the start, and a named text within "sidebar-grid" | 0.907 | 4 | **0.924** | **4** |
| *then the other half was looked at too* | | | | |
| "lead", a site's prefix on "article-body", and a byline that ends in a full stop | 0.922 | 3 | 0.934 | 3 |
| a body that only a script reveals, and a summary within the named text | 0.938 | 1 | 0.968 | 0 |

Only the bold figures are of unseen pages, so expect up to 6% of new articles to be mostly rest. All four were flagged as that, with a selector. The one still lost is only in its scripts, and is unavailable.
The 181 older pages went from 0.953 to 0.956, with a recall of 0.974.

**Half of the last row was undone.** Three pages hid their whole body until a paywall's script ran, and we believed such a body if no other sentence was in sight. We also passed over any rule that hid the headline's boxes.
Both were guesses that could make an answer: a publisher that withdraws an article by hiding it serves the same bytes. One of our own tests had a hidden article as own text beside "We have withdrawn this."

| | F1 of the 149 | lost, all flagged |
|---|---|---|
| both guesses | 0.951 | 1 |
| without the hidden body | 0.935 | 4 |
| without the headline's boxes too (kept) | 0.935 | 4 |

None of the three states its body or a paywall in its metadata, so nothing stated could bring them back. One more page is flagged as unclear though its article is kept. The older pages did not change.
Only a rule that hides all of a page is still passed over, since it sets no word apart from another.

## What failed, and wrong guesses

- Counting only chosen paragraphs toward the article's own part changed no score. The two pages that prompted it were lost to "2 Min.", taken for a brief.
- A stated description alone was not taken for a summary. Sites describe a brief by its only paragraph, and the posts under it would be believed.
- Knowing a site's prefix on "article-content" at first lost a page, whose summary then stood in the named text.

## Cost, and what is left

- 29 of the 330 pages are cut, where 7 were. Most have another site's chart or player in the article.
- 154 of the older pages are dated, where 178 were, and 145 of the newer, where 147 were. The others need `date`.
- As medians of five runs by turns on a busy machine, the newer pages take 0.91 of their old time, the older 1.06, and the 11 kB page of `BenchmarkExtract` 1.08. Runs differ by as much.
- Neither corpus has linked sheets. How much those move to the rest, and how often one fails, is not measured. Each takes a turn of its site's rate.
- Past 128 kB of rest only lines that read as corrections are kept, and the page can still report.
