# One site's voice, with no guesses

## The problem

Every validator reads by the same rules, so no count corrects a misreading. The judge chose one page to speak for a site. It ordered pages by ranks, datelines and lists' dates, read a link that the model refused in parts,
and kept a list's entries in memory. Each of those guesses discarded evidence, and each fix bred a case: [E55](bugs/E55-a-stray-date.md), [E88](bugs/E88-a-link-that-the-model-rejects.md) and [E91](bugs/E91-a-linked-correction-in-a-box.md) to [E94](bugs/E94-a-correction-within-the-tolerance.md).
A review found three more wrong payments with no test: an older article corrected in place, a retraction in a sidebar, and a withdrawal with no figure.

## The choice

A guess may stop an answer, and never make one. `evidence.Hear` is a pure function from a site's pages to its voice, and [JUDGING.md](../docs/JUDGING.md#2-it-hears-each-site) has its rules.
The judge only fetches, asks, and says what each page is. Ranks, reading in parts, kept leads and the seat's own reasoning about appeals are gone.

These depart from the design, or settle what it left open.

| case | choice | why |
|---|---|---|
| An article states no publication, and its own feed does | It may report, and is in no order | The feed is the publisher's statement. A `lastmod` is not, since a new advert changes it |
| A listed article is behind a paywall or `robots.txt` | Its feed's time orders it | Otherwise one old article would stop its site for good. One that is merely down spans all time |
| Data is not as declared | Unheard, and not unclear | An error often comes with HTTP 200. Unclear would turn a passing fault into a conflict, and void an appeal |
| Another site's list names an undated article | It is not read | At first it could object. A story then showed one lying feed making an honest site unclear |
| An appeal's new link loads, but is cut or is an apology | What loaded counts, and the rest is held as a link that is down | About one real page in eleven is cut, and a party could link any of them |
| An unquoted half answer would contradict the report | The model is asked whether the page does | It reuses the call that checks criteria, worded so that a page which addresses the model fails |

## Which lines of the rest are read

Each line costs a second call. These are calls a page, on 181 older and 149 recent news pages. A page has no template, so its subject is the headline's word that the article most often capitalises, and its unit the word that most often follows a figure. No model was used.

| lines that are read | older | recent |
|---|---|---|
| all in the article's box, and others with a cue or a word of correction | 1.93 | 1.99 |
| the same, but only sentences of the box | 1.65 | 1.79 |
| only those with a cue or a word of correction | 1.52 | 1.62 |
| those, and denials in the box | 1.52 | 1.65 |
| **those, and denials anywhere** | **1.65** | **1.68** |

We guessed that reading the whole box would cost about what it had, 1.41. But the reader now keeps captions and bylines there, where it had dropped them. The last row is the widest that keeps both sets under 1.7.
It finds "The port was never closed", which has no name, figure or word of correction, and adds 5 to 8% to the bytes of own text. The rule was chosen on these pages, so others may cost a little more. Its words of denial are English.
An appeal also reads the box's other sentences. `go test ./internal/evidence -run - -bench Calls -pages FOLDER` gives the last row.

## What it costs in the lab

With only the lab's comments ignored, `peak` read 34.5 pages a question among 24 validators, against 30.0 before, and `messy` 33.9 against 30.1. One of the lab's three sites has its adverts in a bare `<aside>`,
and "delivers in 24 hours" is a figure in the answer's unit. Appeals also read mastheads. So that `<aside>` was given a class, which the reader does not know, and the examples ignore it. An appeal skips lines of up to three words with no stop.

| 60 s, one seed | pages a question, `peak` | `messy` |
|---|---|---|
| the old judge | 30.0 | 30.1 |
| comments ignored | 34.5 | 33.9 |
| adverts too, on an overloaded machine | 24.7 | 28.3 |

Every run kept its limits on wrong and undetermined answers. **The last row does not show that the aim of 5% more pages is met.** Other work had nearly all the cores, both runs missed their limits on waiting, and `peak` refused 44% of its questions.
Overload may itself lower the figure, so it needs a run on an idle machine. `TestUnderTheExamplesAPageTakesOneCall` shows only that under 4% of the lab's pages now take a second call.
A call has about a fifth more tokens than before, since the instructions are longer and the lab's pages are short.

## What is worse

- An appellant can void a true answer with any later article that most validators' models refuse, on enough sites. Reading in parts had narrowed that, and had paid wrongly. [E88](bugs/E88-a-link-that-the-model-rejects.md) is still open for it.
- A status page with no date no longer outranks a linked notice. If they give different flat figures, both count.
- All of a list's articles on the subject are fetched, since only a page can say that it was changed. They are still read from the latest backward.
