name: who_won
params:
  official: url
  feeds: {type: list, of: url, min: 2}
  articles: {type: list, of: {type: text, max: 200}, min: 1}
  contest: {type: text, max: 1500, about: "The contest, with its rules for ties and second rounds"}
  words: {type: list, of: {type: text, max: 60}, max: 4}
  opens: {type: date, about: Earlier articles are not read}
  closes: time
  candidate: {type: text, max: 80}
sources:
  - pages: params.official
  - index: params.feeds
articles: {pattern: params.articles, words: params.words, from: params.opens}
primary: params.official
quorum: 2
prompt: |
  Has {{ params.candidate }} won or lost this contest? {{ params.contest }}
  Someone who has withdrawn or been eliminated has lost, as has everyone if it is cancelled.
  A forecast or a partial count reports nothing.
answer:
  won: {type: bool, about: Whether the candidate won.}
  declared: {type: time, only_if: won, about: When the result was declared.}
equivalence: {won: exact, declared: {within: 24h}}
deadline:
  at: params.closes + days(2)
  answer: {won: false}
award: "answer.won && answer.declared <= params.closes ? 100 : 0"
pays: once
audit: all
