# The grid: do the limits hold when the scenarios are varied?

**Problem.** A design can meet five scenarios and fail their neighbours. The [swarm](swarm.md) draws wild worlds, but holds them
only to the promises. So `tallyhall sim grid` varies a thing or two at a time, and keeps every limit of the scenario that it
varies. The rows are in `scenarios/extra/grid.yml`. Rows with slower models, or seven sources, get more slots, so that they
test latency and not capacity. Rows with one source, and some with two, have no misleading pages, since nothing could tell those.

Its first run found that stories with many places missed ([changing-pages](changing-pages.md)), and that two sources doubled the
seats ([reading-sources](reading-sources.md)). Those were fixed, on seed 1001.

## The table

`tallyhall sim grid --seed 2001`: 100 validators, 1 s to the log, one seed, which nothing was tuned on. It was run on 3202ee9 as it stood
before its last rebase. 48 of 56 rows meet every limit, and none has a violation or pays a cheater. A wait of 240 s is the score
of a question that was refused, or undetermined though not contested.

| variation | p50, s | p99 of those taken, s | story p99, s | story rounds | seats | calls | fetches | undetermined | refused | missed |
|---|---|---|---|---|---|---|---|---|---|---|
| story/as-given | 12.6 | 20.9 | 19.9 | 1.02 | 18.6 | 45 | 26 | 0.00% | 0.0% |  |
| story/one-place | 12.5 | 20.8 | 19.6 | 1.02 | 18.6 | 42 | 22 | 0.00% | 0.0% |  |
| story/many-places | 12.9 | 22.7 | 24.4 | 1.03 | 19.3 | 63 | 195 | 0.00% | 0.0% |  |
| story/many-places-restless | 13.5 | 30.6 | 33.6 | 1.13 | 21.7 | 67 | 152 | 0.02% | 0.0% |  |
| story/thousand-places | 13.2 | 35.3 | 41.1 | 1.19 | 22.8 | 73 | 219 | 0.01% | 0.0% | story_wait_p99_s |
| story/fast-revision | 12.6 | 21.0 | 20.6 | 1.02 | 18.7 | 47 | 27 | 0.00% | 0.0% |  |
| story/slow-revision | 12.7 | 21.2 | 21.0 | 1.03 | 19.0 | 49 | 36 | 0.01% | 0.0% |  |
| story/fast-correction | 13.0 | 22.1 | 22.8 | 1.03 | 19.3 | 56 | 45 | 0.02% | 0.0% |  |
| story/never-settles | 12.9 | 21.7 | 22.2 | 1.03 | 19.1 | 59 | 85 | 0.00% | 0.0% |  |
| story/all-alike | 12.4 | 20.3 | 18.9 | 1.02 | 18.6 | 28 | 27 | 0.00% | 0.0% |  |
| story/all-unique | 12.8 | 21.1 | 20.4 | 1.02 | 18.7 | 59 | 26 | 0.00% | 0.0% |  |
| story/sudden | 12.6 | 21.1 | 19.8 | 1.02 | 18.5 | 43 | 24 | 0.01% | 0.0% |  |
| story/few-policies | 13.3 | 21.5 | 21.6 | 1.02 | 18.6 | 45 | 26 | 0.01% | 0.0% |  |
| story/two-stories | 12.7 | 22.2 | 25.6 | 1.05 | 18.8 | 53 | 54 | 0.40% | 0.0% | undetermined_share_worst_class |
| story/stale | 12.7 | 21.3 | 20.8 | 1.02 | 18.7 | 45 | 27 | 0.00% | 0.0% |  |
| story/two-sources | 14.1 | 23.5 | 22.8 | 1.04 | 19.1 | 34 | 18 | 0.03% | 0.0% |  |
| story/five-sources | 12.8 | 21.1 | 20.5 | 1.02 | 18.6 | 63 | 44 | 0.00% | 0.0% |  |
| story/slow-web | 13.2 | 22.4 | 20.8 | 1.02 | 18.7 | 44 | 27 | 0.00% | 0.0% |  |
| story/slow-models | 15.2 | 26.3 | 25.6 | 1.04 | 19.1 | 46 | 27 | 0.00% | 0.0% |  |
| peak/as-given | 13.3 | 22.0 | 20.7 | 1.02 | 14.0 | 44 | 37 | 0.00% | 0.0% |  |
| peak/one-source | 13.7 | 22.7 | 21.2 | 1.02 | 14.1 | 19 | 12 | 0.00% | 0.0% |  |
| peak/two-sources | 15.0 | 240.0 | 23.6 | 1.04 | 14.2 | 36 | 25 | 2.83% | 0.0% | undetermined_share, undetermined_share_worst_class, wait_p99_s |
| peak/two-true-sources | 14.8 | 24.6 | 24.0 | 1.04 | 14.4 | 35 | 25 | 0.06% | 0.0% |  |
| peak/four-sources | 15.4 | 26.5 | 24.9 | 1.03 | 14.1 | 55 | 50 | 0.00% | 0.0% | wait_p50_s |
| peak/five-sources | 14.7 | 25.5 | 24.4 | 1.02 | 14.0 | 54 | 62 | 0.00% | 0.0% |  |
| peak/seven-sources | 13.6 | 22.3 | 21.6 | 1.02 | 13.8 | 79 | 85 | 0.00% | 0.0% |  |
| peak/shared-pages | 12.4 | 19.8 | 20.7 | 1.07 | 13.9 | 24 | 30 | 0.00% | 0.0% |  |
| peak/many-places | 13.4 | 22.3 | 22.5 | 1.03 | 14.0 | 45 | 55 | 0.00% | 0.0% |  |
| peak/even | 12.6 | 21.1 | 20.8 | 1.02 | 13.5 | 43 | 36 | 0.00% | 0.0% |  |
| peak/fast-models | 11.5 | 18.4 | 17.1 | 1.01 | 13.7 | 43 | 37 | 0.00% | 0.0% |  |
| peak/slow-models | 16.6 | 28.1 | 28.3 | 1.04 | 14.3 | 45 | 38 | 0.00% | 0.0% | wait_p50_s |
| peak/long-tailed-models | 15.3 | 26.2 | 26.0 | 1.06 | 15.5 | 43 | 40 | 0.00% | 0.0% | wait_p50_s |
| peak/slow-web | 14.1 | 23.7 | 21.7 | 1.02 | 13.9 | 42 | 37 | 0.00% | 0.0% |  |
| peak/web-errors | 13.6 | 22.6 | 21.0 | 1.02 | 14.0 | 43 | 39 | 0.00% | 0.0% |  |
| peak/false-pages | 13.5 | 22.8 | 22.0 | 1.03 | 14.1 | 44 | 37 | 0.01% | 0.0% |  |
| peak/model-errors | 14.1 | 24.4 | 23.1 | 1.03 | 14.8 | 47 | 39 | 0.00% | 0.0% |  |
| peak/committee-3 | 13.4 | 23.0 | 20.6 | 1.02 | 16.4 | 49 | 43 | 0.00% | 0.0% |  |
| peak/committee-7 | 13.4 | 22.7 | 21.0 | 1.02 | 18.2 | 51 | 46 | 0.00% | 0.0% |  |
| peak/committee-11 | 13.3 | 22.6 | 21.2 | 1.02 | 21.6 | 56 | 56 | 0.00% | 0.0% | seats_per_question |
| peak/short-window | 11.6 | 19.9 | 19.8 | 1.02 | 13.8 | 43 | 36 | 0.00% | 0.0% |  |
| withhold/as-given | 13.6 | 25.6 |  |  | 14.7 | 49 | 41 | 0.00% | 0.0% |  |
| withhold/committee-3 | 13.7 | 25.3 |  |  | 16.9 | 56 | 46 | 0.00% | 0.0% |  |
| withhold/committee-11 | 12.8 | 22.0 |  |  | 20.8 | 69 | 57 | 0.00% | 0.0% |  |
| withhold/more-paused | 14.9 | 27.0 |  |  | 17.3 | 56 | 47 | 0.00% | 0.0% |  |
| withhold/slow-models | 16.7 | 32.4 |  |  | 15.1 | 50 | 42 | 0.00% | 0.0% |  |
| withhold/with-a-story | 13.6 | 25.3 | 23.3 | 1.02 | 16.5 | 51 | 45 | 0.00% | 0.0% |  |
| appeals/as-given | 18.3 | 24.3 |  |  | 17.3 | 68 | 48 | 0.00% | 0.0% |  |
| appeals/even | 12.9 | 22.7 |  |  | 15.9 | 63 | 44 | 0.00% | 0.0% |  |
| appeals/long-window | 24.1 | 29.9 |  |  | 17.5 | 68 | 49 | 0.00% | 0.0% |  |
| appeals/three-appeals | 23.3 | 29.9 |  |  | 19.2 | 72 | 52 | 0.00% | 0.0% |  |
| appeals/committee-7 | 18.5 | 24.0 |  |  | 22.7 | 79 | 62 | 0.00% | 0.0% |  |
| appeals/with-a-story | 18.2 | 24.6 | 22.7 | 1.02 | 18.7 | 68 | 52 | 0.00% | 0.0% |  |
| overload/as-given | 31.5 | 39.5 |  |  | 12.7 | 34 | 37 | 0.00% | 40.7% |  |
| overload/slow-models | 45.2 | 62.7 |  |  | 13.5 | 34 | 39 | 0.00% | 33.0% | acknowledged_wait_p99_s |
| overload/five-sources | 31.6 | 39.8 |  |  | 12.6 | 49 | 61 | 0.00% | 39.7% |  |
| overload/by-a-story | 30.9 | 53.3 | 240.0 | 1.18 | 19.4 | 39 | 39 | 0.00% | 31.5% |  |

`story/many-places-restless` was also run at 400 validators: story p99 32.7 s, 1.10 rounds, 25.4 seats, 164 fetches, and no
limit missed. It is close: at 100 validators and seed 1001 it gave 35.1 s. No other row was run at 400, where audits are wider
and the models fuller, so rows that are near capacity here will do worse there.

## The misses

Those that come from the rules, the scenario's or ours:

- **`peak/two-sources`.** On 3% of incidents one page of the two is false. No source may decide alone, and nothing says which is
  right, so the true result is "the sources conflict". That is scored as undetermined, and over 1% of those is the whole p99.
  Without misleading pages the row passes.
- **`story/two-stories`,** by its seed, and not for having two stories. A page that gives the model orders cannot support a payout,
  and here that left some payable claims, all of them wildfire orders where we looked, with no quorum. With that rule off, none is
  undetermined (at 50 validators). It takes a misleading page at the same place, which happens to one place in 10,000, and then two of its three pages
  are tampered with. Refusing to pay there is our choice, and not the scenario's.

Those where the limit was set for another world, and we found nothing to fix:

- **`peak/committee-11`.** The leader and committee are 12 seats before any audit or appeal, where the limit of 20 allows for 6.
- **`peak/slow-models`** and **`peak/long-tailed-models`** miss the median of 15 s, by 1.6 and 0.3 s. A question waits for the slowest of
  its committee, and then of the audits ahead of it.
- **`overload/slow-models`.** A validator refuses when its queue is six calls' latencies long, which is now twice the time. A bound in seconds
  would meet this limit, but would refuse at an ordinary peak with slow models ([appeals-and-overload](appeals-and-overload.md)).

Those that are weaknesses:

- **`story/thousand-places`.** At this size a place gets under four claims in the whole story, so many are first claims, on pages
  that nobody had cause to watch. Its 3,000 pages are also more than the watch can fetch often enough. It was 59 s before.
- **`peak/four-sources`.** A majority of four is three readings, which by our sums fill over four fifths of the slots during the story, before any spare.
  It misses the median by 0.4 s, and five sources are near that too. At 400 validators both should be expected to need more slots.
