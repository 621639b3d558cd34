# Keep style sheets, and charge a page one turn

**The problem.** A validator reads a page's style sheets, since a sheet can strike out a figure. It fetched every sheet at every visit, even one marked
`immutable`, and each took a turn of the site's rate. The lab's pages had no sheets, so no scenario showed what that costs.

On 117 real news pages of 100 to 500 kB, a page has 3.2 sheets on its own site on average, and up to 24. Four requests in five were for sheets.
Seven default validators carried half a question a second, where SOURCES.md promised two.

**First the lab.** Scenarios got `web.kilobytes`, `web.sheets` and `models.per_minute`, and `real.yaml` failed on real processes as it should:

| `real.yaml`, seed 51, seven real validators | refused | p50 | p99 | fetches a question |
|---|---|---|---|---|
| its limits | 0 | 35 s | 130 s | 30 |
| before | 28% | 126 s | 700 s, which stands for a refusal | 71 |
| after this and [fitting the provider](fitting-a-provider.md) | 0 | 28.7 s | 78 s | 27.9 |

The first filler for large pages was empty boxes. The reader rightly took those for places that a script might fill, and marked every page as cut. It is now a menu.

**Options.**

| option | verdict |
|---|---|
| Keep every sheet for a few minutes | It ignores a site that says `no-cache` because it does change its sheets |
| Keep a sheet for as long as its headers allow, and a day at most | Chosen. A browser shows the same, so the page is read as its readers see it |
| Guess a lifetime from `Last-Modified`, as browsers may | Not built. Validators would guess differently, and one turn for the page already makes such sheets cheap |
| Give no sheet a turn | A hostile page could then send 64 requests to another site for each turn of its own |
| One turn for a page and the sheets on its own site | Chosen. Only the site itself can make that many |

**Who needs fresh sheets.** An appeal does, or a site could not correct a page by its sheet. We added repeats, because validators that keep different copies would otherwise disagree for a day.

The need is a time, and is not part of the request. Requests that differed would have stopped an appeal from sharing a fetch with a first hearing, even of a page that has no sheets, and `peak` would have fetched more.
A page says how old its oldest kept sheet is. An appeal that has joined a fetch with older sheets has it made again.

**What failed.** At first each task of an appeal or a repeat wanted sheets from its own start. Seed 53 then took 32.1 fetches a question on real processes, over its limit.
Reading appeals ahead made that worse, since the foreseen task and the real one each fetched them. Now an appeal counts from when the validator first heard of it, and a repeat from when its question was asked.

| fetches a question in `sim`, seeds 51 to 60 | least | most | seeds over 30 |
|---|---|---|---|
| from each task's start | 27.2 | 34.1 | 4 |
| as it is now | 24.6 | 28.9 | 0 |
| with no sheets at all (three seeds) | 21.4 | 22.7 | 0 |

**The simulator then hid the rest.** On real processes seed 53 still took 32.2, where seeds 51 and 52 took 28.8 and 25.8. The simulator keeps a sheet from the moment that it is asked for.
A real fetcher did not, so an appeal's real task asked again for sheets that its foreseen task was still fetching. A test of three such reads took 18 requests to renew six sheets.
Reads now share a renewal. And no appeal is read ahead once the model takes over ten seconds, since its pages are then fetched twice for a gain of one step.

| `real.yaml` on real processes, as it is now | p50 | p99 | fetches a question |
|---|---|---|---|
| seed 51 | 30.8 s | 80 s | 24.5 |
| seed 52 | 27.8 s | 85 s | 25.8 |
| seed 53 | 30.5 s | 85 s | 28.1 |
