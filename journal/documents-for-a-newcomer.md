# Documents for a newcomer

**Decision.** A page is finished when a reader who has nothing else can use it. We no longer hold pages to a number of words.

## The problem

We had kept the documents short by budgets of words, and had met those budgets by squeezing sentences. Readers who were new to the project then could not follow them.
One example was "Past 32 such incidents, so is one between the nearest two." The changelog had grown to 19,000 words all the same.

## The options

| option | outcome |
|---|---|
| Cut the pages to a smaller budget | Not tried again. Budgets had caused the problem |
| Mend the sentences that reviews had quoted | Too little. The first readers below marked 658 sentences even after a full rewrite |
| **A short path for each kind of reader, with rare cases on reference pages** | Chosen. PROTOCOL.md fell from 11,700 words to about 7,300, API.md from 9,500 to 3,800, and the changelog to about 3,900. The documents as a whole grew, since terms are explained and rules have examples |

## How it was tested

Each path's author wrote a task and ten questions from the code. A new reader then had only the documents and the programs. It did the task, answered the questions, and marked every sentence that it could not follow. Then it read the code, and mended what it had marked.
Further new readers looked for what was left. All readers were language models, so the marks are model-labelled, and no person has tried the pages.

| path | the task | right answers | marks in the first reading | in the second | in the third |
|---|---|---|---|---|---|
| developer | done | 10 of 10 | 130 | 16, with the auditor's | 9, with the insurer's and the auditor's |
| insurer | done | 10 of 10 | 95 | 18, with the operator's | |
| auditor | done | 10 of 10 | 109 | | |
| operator | done | 10 of 10 | 153 | | 11, with the contributor's |
| contributor | done | 10 of 10 | 171 | 13 | |

Every mark was mended. The first readers were told to be strict, and the later ones to mark only what they really could not follow, so the columns are not quite alike. The third reading left out the reference pages. Its mends have had no reading of their own.

**Wrong guesses.**

- We expected the questions to find the bad pages. Every reader answered all ten rightly, while marking about a hundred sentences. Only the marks found the riddles.
- We took a rewrite for a change of wording. But an unclear sentence was often an untrue one: checking the marks against the code corrected over twenty statements. Sentences that nobody marked were mostly not checked again.
