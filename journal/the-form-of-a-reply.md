# The form of a reply must not decide its answer

## The problem

Stub models write whatever our parser likes. We learned what a real one does by serving SmolLM3-3B with llama.cpp, and by having two capable models
read our prompts cold. In each of these faults the model had read the page rightly, and our form turned that into another answer.

| fault | how we knew |
|---|---|
| The schema forced a plain `"17"` on to `"not_reported"` or `"disputed"` | It did so on 25 of 29 pages that answer a question of one field. Twelve became silence, which a deadline makes a final "No" |
| A null was sent back as malformed, with a hint to say `"not_reported"` | It caused 7 of the 10 misses in [the exam](an-exam-on-real-news.md), and lost a correction from 53 hours to 31, so that a claim was paid |
| The prompt asked for null, and its schema's types forbade that | Both cold readers said so |
| The address was the first line of the page, but could not be quoted | The model began its quote with it on 5 of 8 JSON pages, each time with the right answer |
| The call for side lines showed the headline, which could not be quoted | 9 of 19 such calls were not silent. One answered from the headline, and its site went unheard |
| The model dated events "today" | It did so on 8 of 18 pages. A market on a game of the 19th resolved "No" on a date of the 21st |
| "magnitude 6.9" and "more than 300 school districts" were disputed, with no repair | Each ended in `sources_conflict`, with one source |
| A repair did not show what was refused | 9 of 14 repairs gave the same bad quote again |
| Nothing checked that a quote bears out its figure | "at least 180 minutes" was taken for exactly 180, and "$850 million" for 850 dollars |

## The schema

A server enforces a schema one token at a time. Once the model has opened a quotation mark, a choice of three words leaves it no way back.
These are SmolLM3-3B's readings of the 78 short pages of `doctor`'s exam, on fe2fbafc, with one run each.

| change | right | wrong | refused | right, of 54 reports | right, of 20 silent pages |
|---|---|---|---|---|---|
| none | 26 | 31 | 21 | 14 | 8 |
| the quote before the answer | 19 | 21 | 38 | 4 | 11 |
| a bare value allowed for one field | 39 | 34 | 5 | 29 | 6 |
| a blank form in place of the JSON Schema | 42 | 30 | 6 | 37 | 3 |
| that, with the quote first and short instructions | 42 | 35 | 1 | 41 | 1 |

- **The quote first was worse,** against our guess, and the prototype had it. The trap then spread to templates of two fields. The answer comes first again.
- **The blank form has the best score, and we did not take it.** It invents reports on most silent pages, and paid on a match that had not been played.
- **A schema that allows only an object** has no trap either. We did not try it, since it would force a model that wants to write `"not_reported"` into a report.
- **We chose a schema that forces nothing.** The answer may be any string, and for one field also a bare number or truth. The parser then decides, and a stray word is repaired where it used to become silence.

We then put the 42 pages with a question of one field to the same model again, in one run, on llama.cpp. The earlier figures came from a server in 16 bits, and these from one in 8.

| | of 29 reports: right | taken for silence or a dispute | of 11 silent pages: right | refused | an invented answer |
|---|---|---|---|---|---|
| fe2fbafc | 2 | 25 | 6 | 5 | 0 |
| with all the changes on this page | 17 | 2 | 4 | 1 | 6 |

**The trap had also been hiding this model's inventions.** It takes a threatened strike, or a bus drivers' strike, for the one in question. Under the old schema it said "disputed" of five such pages.
We accept that, since a guard that stops right and wrong answers alike is none, and `doctor` fails such a model. The capable reader invented nothing on the exam's 11 silent pages.
A bare choice is no longer held to its list, so one page was refused for "evacuation warning" in place of "warning".

That run was stopped after 6 of the 36 pages with two fields, of which 5 were right. The test that settles a claim was not run with this model.

The schema stays in the instructions too. llama.cpp counted the same input with and without `response_format`, so its model sees no other copy.
The provider's copy has no descriptions, which took it from 840 tokens a question to 467.

## The other choices

**A null is never repaired.** The same goes for a field that is left out, `"unknown"`, `""`, and a null inside an object or a list. The exception is an answer that has no null, and has
a member that we do not know, as `mins` for `minutes`. That is a misspelling.

**The address is in the note.** We did not drop it, because data such as `{"status": "closed"}` names its subject only there, and many addresses give an undated page its year.
We did not let it be quoted, because a claimant chooses the address of a link.

**The call for side lines has no headline.** It says instead that the lines stand beside an article on the subject. So "This article is withdrawn" still objects.
It may now object beside an article on another event, which can delay an answer but cannot make one.

**"Today" is named only for a page that states no date.** A live page that says "closed since yesterday" has nothing else to go by. It comes with "but the page may be older".

**A figure among words is read if they are its field's own unit or name, and is otherwise repaired.** We thought of dropping any word that the question has too. That would read
"20 hours so far" as exactly 20, under a question that ends in "so far". A figure with no one value in the field's unit, such as months for hours, still makes its site unclear.

**The quote is checked against the figure, narrowly.** Requiring the figure to be in its quote would refuse right answers: "five days" gives 120 hours, two cases and a third give 3,
and German writes 50,000 as 50.000. So a figure is doubted only if the quote has that very figure, and has it only with a bound or a multiplier. Even that can be wrong, as for a field whose description says "in millions".
So the model is asked once more, and then believed. The check thus costs a call, and refuses no answer that a model stands by. It doubted none of a cold reader's 97 replies to the exam.
Its first version passed "$1 billion" for "more than $1 billion", which the small model showed at once. That model also stood by 940 for "$940 million", and was believed.
It does not catch a figure that a planted order supplied, with a quote that has no figure.

**Long passages may be quoted in any order.** A model quotes in the order of the fields. A list of quotes was already taken if any one was on the page, so the order protected nothing.

## What the cold readers found unclear

| question | the prompt now says |
|---|---|
| Is a denied event false, or "disputed"? | False, if the schema has a value for that. A market's `false` means "can no longer happen", so there a denial is disputed |
| What of a headline that its body contradicts? | Go by the body if the headline rounds or overstates it. We did not say "always", since a headline is sometimes corrected first |
| Does the headline count in the call for side lines? | It is no longer shown |
| What offset, if the page gives none? | The place's, from the model's own knowledge, or none |

## Work that fails by omission

Under the prompt for news, a review with no page count "did not report" the answer, and the question stayed open for ever. `reads: work` has a prompt of its own.
A failure quotes the requirement from the question. Since no passage can show an omission, such a template always audits a "no", and `audit: paying` is refused.
