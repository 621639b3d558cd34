# A new user's jobs, tried from the documents alone

An earlier trial of fe2fbafc found that half of the work of an insurer, a developer and an operator needed a script, and that some of it was impossible.
We then added spreadsheets, back-tests, retries, adjusters, audit bundles, limited tokens and bills. This trial asks whether those jobs can now be done without a script.

**A language model made this trial, and no person has.** It had written none of the product. It had the documents and the built programs, and it wrote down its findings before it opened any code.
It read about 45,000 words first, which a person would not do in a minute. The times below are those of the commands, from one run each, on four shared cores.

The main network was `tallyhall dev`, with seven validators and an appeal window of 10 s. The pages were invented, and the models were stubs or a scripted mock.
So the trial says nothing of how well real news is judged. The only scripts made the inputs, or stood in for a model, a site and a webhook's receiver.

## The jobs

| job | at fe2fbafc | now | time |
|---|---|---|---|
| Get a first proved answer with one's own model and page | needed a founding | two commands | 2 s once the network was up |
| Write a cover for boil-water notices | done | the same file still passes `lint` | |
| Load 5,000 rows, with slashes in ids and two currencies | script | no script | 3.3 s |
| Amend 5,000 policies from a sheet | not tried | no script, if no renewal is booked | 4.7 s |
| Renew 5,000 policies, on 84 anniversaries | script | no script | 4.4 s |
| Back-test a book: rain, a hurricane, boil-water notices | impossible | no script | 0.7 s, 0.1 s, 1.6 s for 3, 3 and 50 policies |
| Claim on a hurricane's track | not tried | no script | 12 s |
| Pay a loss; deny one and overturn that on appeal | done | no script | 13 s; 15 s |
| Retry undetermined and unresolved claims | not tried | no script | 1.6 s, and then the window |
| Have a person settle a claim, sign a date, appeal a ruling | impossible | no script | up to 3 s a command, and then the window |
| Move 5,000 policies off a source, and claim on 3,000 | done | no script | 2.5 s; 14 s |
| Reconcile 3,007 payments | script | no script: the CSV file and the bundle have the same number | 2 s |
| Prove that 3,024 results are complete | script, and no proof | no script | 1.9 s |
| Give a reinsurer a limited token | not tried | no script | |
| Show a regulator the page, the prompt and the model | impossible | no script | 0.1 s |
| A market in Python; a bounty in TypeScript | done | three calls; one command and one call for each submission | 16 s; 15 s a submission |
| Found a network of four | done, with seven | the rehearsal's commands | 10 s |
| See each validator's state and release | no command | no script; a killed node showed as unreachable | 0.1 s |
| Bill a month by validator and application | impossible | no script | 0.1 s |
| Restart in turns | done | no script; tried with the same program | 4 s |
| Replace a webhook's secret | not tried | no script | |
| Upgrade from rules 3 | script | no script for a practice network | 64 s |

The amendment was refused in the trial itself, for the reason given below. Its time is from a later run, on four validators.

These were not tried: a dispute whose evidence is the parties' own words, the claims desk, Prometheus, `go install`, a month that has ended with results in it, and the upgrade of a real network.
By its page, that upgrade from rules 3 still has every operator run `kill -9` within the same minute.

## What misled, and what we changed

| what happened | the change |
|---|---|
| A mistyped id under `--update` gave only "row 2: is missing; give a value of type list". | The message names the param, and says that no such policy exists. |
| A file of renewals without `--update` was told only that it lacked columns. | The command suggests `--update`, if the file would then be read. |
| Following the steps to change a webhook's secret dropped its `--type`, so the receiver began to get every event. | The page and the help say to repeat the flags, and `webhook list` shows the events. |
| A sweep skipped the very policy that it named, with no reason. Its cover had ended over 30 days before. | The command lists the possible reasons. |
| `adjust --alike --wait` gave the flag library's own riddle. | The message says what to do. |
| `bills --dir .tallyhall` said that the node was not running. | It says that the folder is not a validator's. |
| `statements ID` did not mention `show`. | Every group of commands lists its commands after a wrong word. |
| `explain` printed empty quotation marks for a row of data, and the help of `import` left out the column `adjuster`. | Both are mended. |
| A claim with a limited token got 503, and was told that it might yet be taken. | It gets 403 `insufficient_scope`, as explained below. |
| An import of one row said "imported 1 policies". | It says "1 policy". |
| BOOKS.md did not say that a booked renewal bars amending the running period, that the names of metadata are put in lower case, or that a back-test on news counts each quiet day as unresolved. | It says so. |

We could have had `webhook set` keep the old types when `--type` is left out. We did not, because programs already rely on a second `set` replacing them.

The limited token got 503 because a node refused the key before it verified the signature, and a node promises nothing about a write that it has not verified. The node now verifies the signature first. A signed batch from any token without the scope `ask` got the same 503, and each of its rows now gets 403.
The reply is still 503 if the token expires before the signature does, which with an SDK means in about the token's last five minutes. An expired key can be added again with no limit, so that write could still be taken.
We could have left the refusal to the log, as for a `read` token. We did not, because a limited token can put nothing on the log today. `TestASignedClaimOfALimitedTokenIsRefusedForGood` shows the cure.

## What we left

- **A claim and its retry are both on the adjuster's list.** `--alike` ruled on both. Nothing was paid twice, but the second ruling ended `unresolved`, and came onto the list itself.
  This is an open bug, [RULED3](bugs/RULED3-a-claim-and-its-retry-both-await-a-ruling.md). Its page says why the two small cures are not enough.
- **The running period cannot be amended once its renewal is booked.** An insurer that renews two months ahead will meet this. It is a deliberate rule and no bug: POLICIES.md and BOOKS.md state it, and the outside check tests it as `Z29`.
- **A back-test on news drowns its real doubts.** Of 36,550 claims, 35,890 were unresolved only because nothing was reported. That is no bug: a real claim on such a day is unresolved too, since silence is not a denial. BOOKS.md says so, and the command lists each cause apart.
  Another 240 were said to be "withdrawn or disputed", where the article dated the event after the day that was asked about. We did not trace that wording.
- **A repeated import says "imported 5000 policies",** although it made none. With `--update`, the command counts them as unchanged.
- **The TypeScript README does not show how to make a contract.** The command did that.
