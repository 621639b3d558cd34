# A first day, as an insurer

An independent review used `tallyhall dev` as an insurer's engineer and claims clerk would, knowing only the documents and the programs' help.
The network had seven validators, on a machine that was busy with other work, so the times are not benchmarks.

## What was tried

| task | how it went |
|---|---|
| Write, try, publish and ask, as in the tutorial | It worked as written. |
| Load 40,000 policies from Python, four of them bad | 12.7 s. Each bad one was named with its reason. Sending the whole book again took 11.8 s, and refused the same four. |
| Ask 500 claims, and reconcile the day | The 499 on policies that existed were final in 23.5 s, with a window of 20 s. All 250 payouts matched our own numbers, until a stranger joined in: see below. |
| Rotate a key while asking | None of 25 questions failed, and a revoked key got 401. |
| Amend, renew, cancel and watch, with ten kinds of bad input | Each was refused with its reason and the right exit code. A watched policy was paid with no claim. |
| In Chromium, find why a claim was denied | One search. The page said that two sites report about 31 hours, and that the policy pays over 48. |
| Win an appeal after a correction | The answer was overturned 2 s after the appeal. |
| Read another application's claim | It could not be done. |
| Drive it by plain HTTP, as a program outside the project would | Every route, status and field that we looked for was there. |

For privacy we made 45 reads as each of five parties: nobody, a rival application, an admin, the holder of another policy, and a holder of none.
They took in lists, CSV, totals, search, events, history, the overview and the metrics. We also tried 11 writes whose errors might tell something,
a rival's webhook, and a rival's policy that shared a hearing with the victim's claim, whose record and export we then searched. None gave a term, key,
answer or amount. That is one reviewer's guesses, and no audit.

## What went wrong

| what | now |
|---|---|
| **A stranger's claim got into our books.** A rival made a public policy and asked under one of our claim numbers. It came in our CSV, our totals and the explorer, and the Python guide's way to reconcile would have put its amount in place of ours | The explorer shows the policies that you pay, unless asked for more. The CSV has an `owner` column. The guides filter by `owner`, and match on the asker and the key together |
| **A clerk could not find a claim by the number that its holder gave her** | Lists have a `key` filter, and the explorer's search falls back on it |
| **`contract create --holder` did not exist,** though `token holder` and the guide said to use it | It does, as does `--public`. `contract show` gives the parties and the waiting period |
| `app rotate --revoke` is offered for a leak, and said nothing of the tokens that a thief could have made with the old key | It says that they still work, and how to list them |
| Anyone can tell a private question from one that does not exist, by 401 against 404, and a question's id follows from its application and key | [The guide](../docs/API.md#who-can-read-what) says so, and to put a random part in claim numbers |
| The README still said that anyone can read every question | It says who can |

## What is left

- A list over HTTP or from the command line still has all that the caller may read, unless it is given `owner`. A holder or an asker needs that, so it stays the default.
- Anyone can name an application as a party without its consent, and so put claims into its queues, events and webhooks. They bear the other's name as `owner`.
- An amendment that changes nothing still takes one of a policy's 256 versions.
- `amend`, `renew` and `cancel` print the whole history, where the new version would do.
