# Drills before the release of rules 5

**The problem.** Rules 5 replaced the payment rules and much of a block's path, after most bugs had been fixed. A fix could have been lost on the way, and the upgrade had to be tried again.
So we ran the upgrade, the scripts of earlier bugs, and the trials with real pages once more. **None of them found a regression.**

The first runs were of commit b8e084f6. Some were repeated at ce0cb0bb, or at 5dc833b5, which has the fix of [RULED1](bugs/RULED1-a-ruling-under-a-meaner-offer.md). The upgrade was also repeated at 21a153c0, after a later fix in the kernel.
All used real processes and stub models. Most ran side by side on eight cores, of a machine whose load was two to three times its 32 cores. The expected results are model-labelled.

## Upgrading from fe2fbafc

`scripts/upgrade/drill.py` upgrades four validators while clients send 20 questions a second. Appeal windows of 75 s and of 90 days are open, one validator is down, and another is killed in mid-upgrade.

| upgraded to | converted in | all ready, after the stop | results that are alike on all nodes | outcome |
|---|---|---|---|---|
| b8e084f6 | 3.6 s | 20.1 s | 2,007 | passed |
| b8e084f6, with the old SDKs | 2.9 s | 16.3 s | 1,909 | passed |
| 5dc833b5, with the old SDKs | 2.9 s | 16.2 s | 1,951 | passed |
| 21a153c0, with the old SDKs | 2.8 s | 15.9 s | 1,838 | passed |

**The SDKs of fe2fbafc** were tried in two ways, at all three commits.

- A program in each of Go, Python and TypeScript made policies before the upgrade, had one claim paid, and left another in a window of 90 days.
  After the upgrade, each program appealed its open claim, and got `already_paid` for a second claim on the paid loss. Each then read over 1,800 results and 3,700 events from the start, and every policy and template.
  The Go program also amended, renewed, moved and cancelled policies. All three worked. The Python program failed once on a mistake of its own: it read a field that the old SDK does not have.
- That release's own tests against a cluster were run on a network that `dev --upgrade-from` had upgraded. TypeScript passed 21 of 21, and Python 10 of 10. The Go SDK's tests of this kind start their own cluster with the old code, so they were not run.

No policy in these runs had a `currency` or `metadata`. The old Go and Python SDKs [cannot read the results of such a policy](books.md#where-a-policys-currency-and-metadata-go).

## The scripts of earlier bugs

The review of 249af7a7 wrote 183 scripts, each of which shows one bug. At b8e084f6, 172 passed as they were written. These are the other eleven.

| script | what it did | why |
|---|---|---|
| [LEAD21](bugs/LEAD21-an-early-claim-outlives-a-lowered-payout.md) | It paid the old sum for a loss just after a cut | A proved limit. The pages give only the day, so they are the same as for a loss just before the cut |
| [OLD10](bugs/OLD10-one-reading-passed-three-counts.md) | Watches paid 4 of 12 policies on a misreading | A proved limit. Most of the models misread the same text every time |
| [OLD11](bugs/OLD11-swapped-work-wins.md) | It could not run. With its mock mended, the cheat was paid | A proved limit. The script's template does not pin the work with `sha256`, so a swap looks like a correction |
| [OLD22](bugs/OLD22-one-application-spoils-every-stop.md) | A suspended application had the upgrade refused | A known issue of rules 3 and earlier. The drill above does the same to a closed network of rules 4, and that stop holds |
| [PAY2](bugs/PAY2-keep-gives-a-later-part-new-terms.md) | It paid 20,000 where it expects at most 2,000 | [Changed on purpose](one-sum.md). A later part of an incident gets the better of the old terms and the new |
| [PAY11](bugs/PAY11-a-move-pays-an-incident-again.md) | It stopped before its move | Changed on purpose. A closure that is corrected to hour 80 is now outside an incident of 72 hours, and is paid |
| [PAY14](bugs/PAY14-pays-once-is-used-up-by-later-terms.md) | Its template was refused | Changed on purpose. A new template cannot have `pays: once` beside `incident` |
| VOTE1, VOTE18 | They could not run | Their mock model was out of date. Both pass with it mended |
| [SDK8](bugs/SDK8-the-unread-link.md) | It timed out | Out of date. A link that is down now holds an appeal for three days. It passes on a network with a `link_hold` of 20 s |
| VOTE14 | It could not run | Another process had taken its port. It passed when it was run again |

**An outdated mock can also make a script pass.** The mocks took a page's first line for its address, which has [moved into the prompt's note](the-form-of-a-reply.md). So they never read a page's real first line, and could not tell which page they had been shown.
We mended those mocks, and ran 92 scripts again at ce0cb0bb, among them all that use such a mock. The expected results were not changed. All passed but LEAD21, OLD10 and OLD11.
So 176 scripts pass, three show a proved limit, one shows a known issue, and three expect what was changed on purpose. The controls, which leave out each bug's trigger, were not run.

The script of [OLD24](bugs/OLD24-a-watcher-saw-a-rivals-checks.md) passes, though that bug is still open. It covers only the part that was fixed.

The 57 scripts on payments and upgrades ran again at 5dc833b5, with the same results but for OPS2. In that run one validator of the old release was no longer running when the upgrade began, so the other three waited for it.
Today's program had not yet been started, and the validator's log was not kept, so we do not know why it had stopped. OPS2 passed in the run before and in the run after.

## Real pages and slow models

[`scenarios/real.yaml`](../scenarios/real.yaml) ran once on each of three new seeds, at b8e084f6, with seven validators on default settings. Each run kept all its limits, and had no violation.

| seed | questions | undetermined | refused | p50 | p99 | model calls a question | fetches a question |
|---|---|---|---|---|---|---|---|
| the limits | | | 0 | 35 s | 130 s | 35 | 30 |
| 16465 | 326 | 1 | 0 | 29.7 s | 69.0 s | 21.6 | 23.7 |
| 33636 | 273 | 3 | 0 | 29.8 s | 67.9 s | 23.5 | 24.3 |
| 28373 | 316 | 2 | 0 | 29.6 s | 71.2 s | 24.9 | 25.4 |

We also repeated the two trials of [fitting a provider](fitting-a-provider.md#what-it-comes-to), once each. Seven default validators read 117 real news pages, with a quota of 300 calls a minute each. The waits include an appeal window of 5 s.

| a model's time | questions a second | final | median wait, after two minutes | longest wait |
|---|---|---|---|---|
| 5 to 30 s | 1.1, for seven minutes | 461 of 461 | 34 to 36 s, and not growing | 70 s |
| 20 to 45 s | 0.2, for four minutes | 47 of 47 | 48 to 50 s | 101 s |

The first start of the first trial sent no question, because another process had taken a validator's port. The trial with a real local model was not repeated.

## Invented pages and providers

Both sets below gave the same results at b8e084f6 and at 5dc833b5.

- The 25 scripts that imitate faults of providers and sources, as users of other systems have reported them, all pass. Only their ports were changed.
- The 25 invented cases of [vague reports](vague-reports.md) are all judged rightly. The first run scored 15, because its mock looked for the page's address in the old place, and crashed on every page.

## Liars, messy pages and vague reports

These are one simulation each, at 21a153c0, among 100 validators with 1 s to the log, on the new seed 140411. None paid a cheater.

| | `cheaters` | `third` | `story` | `messy` | `stealth` | `targeted` | `wronged` | `withhold` | `extra/vague` |
|---|---|---|---|---|---|---|---|---|---|
| p99 wait, s | 19.4 | 25.9 | 23.6 | 25.2 | 32.3 | 28.5 | 28.4 | 30.3 | 69.7 |
| its limits | kept | kept | kept | kept | kept | kept | kept | kept | **missed** |

**`vague` left one of its 30,001 questions open when its drain ended,** which is a violation. The seeds 140412 and 140413 kept every limit. [DRAIN2](bugs/DRAIN2-a-drain-shorter-than-one-appeal.md) has what we found.
